package node_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// It sends no more events, so nothing else would tell it of a replacement.
func TestASupersededSenderIsToldTheMembers(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(4)))[0]
	m.send(lines("t0", 1, 2))
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+m.config.Address+"/v1/superseded", strings.NewReader(`{"process":"t0"}`))
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if got := answer.Header.Get(api.NodesHeader); got != m.config.Address {
		t.Errorf("%s lists %q", answer.Status, got)
	}
}
