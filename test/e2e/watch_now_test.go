package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// A status takes seconds when the first node is frozen.
func TestWatchTakesItsPlaceWithoutWaitingForAStatus(t *testing.T) {
	t.Parallel()
	backend := new(apitest.Backend)
	routes := http.NewServeMux()
	routes.Handle("/", api.New(backend, api.Options{}))
	routes.HandleFunc("/v1/status", func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	node := httptest.NewServer(routes)
	t.Cleanup(node.Close)
	watch := launch(t, command(t, nil, "watch", "--after", "now", "--cluster", node.Listener.Addr().String()))
	placed := false
	await.Until(t, "it to follow or end", func() bool {
		placed = backend.State().Open > 0
		return placed || !watch.Running()
	})
	if !placed {
		t.Error("it never asked for verdicts")
	}
}
