package api_test

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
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
	if _, first := followFromNow(t, server); first != `{"cursor":"1"}`+"\n" {
		t.Errorf("the answer begins with %q", first)
	}
}

func TestAFollowerFromNowMissesNothingThatAStartingNodeDecides(t *testing.T) {
	t.Parallel()
	bug, backend := knownbug.Open(t, "now-while-starting"), new(apitest.Backend)
	backend.Publish(apitest.Violation("r", "a", "b", 1, true))
	backend.Update(func(s *apitest.State) { s.NotReady = api.Starting{Reason: api.Errorf(api.CodeNoQuorum, "alone")} })
	server := httptest.NewServer(api.New(backend, api.Options{}))
	defer server.Close()
	status, first := followFromNow(t, server)
	backend.Publish(apitest.Violation("r", "a", "b", 2, true))
	backend.Update(func(s *apitest.State) { s.NotReady = nil })
	if status == http.StatusServiceUnavailable {
		_, first = followFromNow(t, server)
	}
	if first == `{"cursor":"2"}`+"\n" {
		bug.Shows("it is placed after a verdict that was decided after it first asked")
	} else if first != `{"cursor":"1"}`+"\n" {
		t.Errorf("the answer begins with %q", first)
	}
}

// followFromNow returns the status and the first line of the answer.
func followFromNow(t *testing.T, server *httptest.Server) (status int, first string) {
	t.Helper()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v1/verdicts?follow=true&after=now&progress=20ms", nil)
	answer, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	first, _ = bufio.NewReader(answer.Body).ReadString('\n') // The callers compare what was read.
	return answer.StatusCode, first
}
