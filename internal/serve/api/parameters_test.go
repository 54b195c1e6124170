package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestEveryRouteRefusesAParameterThatItDoesNotTake(t *testing.T) {
	added := api.Route{Pattern: "POST /v1/added", Handle: func(http.ResponseWriter, *http.Request) error { return nil }}
	node := api.New(new(apitest.Backend), api.Options{AnyHost: true, Routes: []api.Route{added}})
	for _, route := range []string{"GET /v1/rules", "PUT /v1/rules", "POST /v1/events", "GET /v1/events", "GET /v1/status", "GET /v1/report", added.Pattern} {
		method, path, _ := strings.Cut(route, " ")
		answer := httptest.NewRecorder()
		node.ServeHTTP(answer, httptest.NewRequest(method, path+"?edition=1", nil))
		if answer.Code != http.StatusBadRequest || !strings.Contains(answer.Body.String(), `no parameter \"edition\"`) {
			t.Errorf("%s gave %d %s", route, answer.Code, answer.Body)
		}
	}
}
