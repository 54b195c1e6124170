package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestAChangeWhoseAnswerIsLostIsReportedAndAppliedOnce(t *testing.T) {
	const source = "{epsilon: 7ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.x == b.x}]}"
	for _, ifVersion := range []uint64{0, 1} {
		backend := new(apitest.Backend)
		backend.Update(func(s *apitest.State) {
			s.Version, s.Status = 1, api.Status{Ready: true, Rules: api.RulesVersion{Version: 1}}
		})
		node := api.New(backend, api.Options{})
		slow := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPut {
				node.ServeHTTP(w, r)
				return
			}
			node.ServeHTTP(httptest.NewRecorder(), r)
			api.WriteError(w, api.Errorf(api.CodeNoQuorum, "the cluster did not answer in time"))
		})
		applied, err := connect(t, slow, slow, slow).ApplyRules(t.Context(), []byte(source), 0, ifVersion)
		if err != nil || applied.Version != 2 || backend.State().Version != 2 {
			t.Errorf("with if_version %d: got %+v and %v, and the cluster is at version %d", ifVersion, applied, err, backend.State().Version)
		}
	}
}
