package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestAnAuditFindsAVerdictThatIsMissing(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 20))
	node := cluster.Nodes[0]
	expectText(t, run(t, command(t, nil, "verify", "--audit", node.Address), 0), " 20 right: proven")

	forgetful := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.VersionHeader, "1")
		body := call(t, node, "GET "+r.URL.RequestURI(), "").body
		if r.URL.Path == "/v1/verdicts" {
			_, body, _ = strings.Cut(body, "\n")
		}
		_, _ = io.WriteString(w, body)
	}))
	defer forgetful.Close()
	expectText(t, run(t, command(t, nil, "verify", "--audit", forgetful.Listener.Addr().String()), 1), " 1 MISSED")
}

func TestAnAuditRefusesARunThatATowerMissed(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	audit := []string{"verify", "--audit", cluster.Nodes[0].Address}
	expectText(t, run(t, command(t, nil, audit...), 2), "a has saved no events")
	send(t, cluster.Client(), (&tower{name: "a"}).takes(0, 1))
	expectText(t, run(t, command(t, nil, audit...), 2), "b has saved no events")
}
