package api_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestStatusHasFullRulesOnlyWhileThereAreSome(t *testing.T) {
	backend := new(apitest.Backend)
	h := api.New(backend, api.Options{})
	if body := ask(h, "GET /v1/status", nil).Body.String(); strings.Contains(body, "full_rules") {
		t.Errorf("got %s", body)
	}
	backend.Update(func(s *apitest.State) { s.Status.Slow, s.Status.Full = []string{"clash", "costly"}, []string{"clash"} })
	body := strings.Join(strings.Fields(ask(h, "GET /v1/status", nil).Body.String()), "")
	if !strings.Contains(body, `"slow_rules":["clash","costly"],"full_rules":["clash"]`) {
		t.Errorf("got %s", body)
	}
}
