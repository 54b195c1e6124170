package audit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestAViolationMayCiteIntervalsThatAreStillOpen(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.VersionHeader, "1")
		fmt.Fprintf(w, `{"process":%q,"seq":1,"time":1790000000000000000,"state":{"channel":7}}`+"\n"+
			`{"process":%[1]q,"seq":2,"time":1790000000500000000}`+"\n", r.FormValue("process"))
	}))
	t.Cleanup(server.Close)
	towers := map[string]*tower{"a": {}, "b": {}}
	for process := range towers {
		if err := read(t.Context(), client.New([]string{server.URL}, secure.Client{}), process, towers); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		alarms map[[2]int]bool
		faults int
	}{{map[[2]int]bool{{0, 0}: false}, 0}, {nil, 0}, {map[[2]int]bool{{0, 1}: true}, 1}} {
		if r := (Result{Counts: compare(towers["a"], towers["b"], verdicts{alarms: c.alarms}, int64(5*time.Millisecond))}); r.Faults() != c.faults {
			t.Errorf("%v gives %v", c.alarms, r.Counts)
		}
	}
}
