package verify

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

func TestOnlyTheFlagsJustifyA410(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.VersionHeader, "1")
		if r.URL.Path == "/metrics" {
			fmt.Fprintln(w, `skewmon_shard_history_bytes{shard="0"} 7e+06`)
		} else {
			api.WriteError(w, api.Errorf(api.CodeExpired, "expired"))
		}
	}))
	defer node.Close()
	addresses := []string{node.Listener.Addr().String()}
	c := client.New(addresses, secure.Client{})
	defer c.Close()
	for args, justified := range map[string]bool{
		"": false, "--retain=0 --disk=0": false, "--retain=1h --disk 20MB": false,
		"--retain 30s": true, "--shards=2 --disk=10MB": true, "--disk-limit=10MB": true,
	} {
		flags, err := retentionOf(strings.Fields(args))
		if err != nil {
			t.Fatal(err)
		}
		flags.began = 0
		r := &run{retention: flags, addresses: addresses, nodeClients: []*client.Client{c}}
		err = r.fetch(t.Context(), 0, &expectation{first: 1, last: 1, since: towers.Now() - int64(time.Minute)})
		if lost := errors.As(err, new(*missingError)); lost == justified || justified && err != nil {
			t.Errorf("under %q, events of a minute ago give %v", args, err)
		}
	}
}
