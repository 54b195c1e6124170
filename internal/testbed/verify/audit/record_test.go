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

func TestLostTimeIsADoubtOfEveryPair(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.VersionHeader, "1")
		fmt.Fprintln(w, `{"rule":"*/via/lost-1-4","processes":["*"],"status":"uncertain","reason":"gap",`+
			`"from":"1970-01-01T00:00:10Z","to":"1970-01-01T00:00:20Z","ended":true,"epsilon":"5ms","cursor":"a.1"}`)
		fmt.Fprintln(w, `{"cursor":"a.1","end":true}`)
	}))
	t.Cleanup(server.Close)
	all, err := readVerdicts(t.Context(), client.New([]string{server.URL}, secure.Client{}), [][2]string{{"b", "a"}, {"b", "c"}})
	for _, edge := range [][2]string{{"a", "b"}, {"b", "c"}} {
		if of := all[edge]; err != nil || !of.doubts(int64(15*time.Second)) || of.doubts(int64(25*time.Second)) {
			t.Errorf("%v is uncertain in %v; %v", edge, of.uncertain, err)
		}
	}
}
