package api_test

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

// If it were refused, it would ask again later, when "now" is past what the recovery has decided.
func TestAFollowerFromNowIsGivenItsPlaceInAnOutage(t *testing.T) {
	backend := new(apitest.Backend)
	backend.Publish(apitest.Violation("r", "a", "b", 1, true))
	backend.Update(func(s *apitest.State) { s.NotReady = api.Errorf(api.CodeNoQuorum, "alone") })
	server := httptest.NewServer(api.New(backend, api.Options{}))
	defer server.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/verdicts?follow=true&after=now&progress=20ms", nil)
	answer, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if first, err := bufio.NewReader(answer.Body).ReadString('\n'); first != `{"cursor":"1","provisional":true}`+"\n" {
		t.Errorf("the answer begins with %q, %v", first, err)
	}
}
