package e2e

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestAReadThatIsCutOffBehindNginxFails(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	address := nginx(t, "/", cluster.Nodes[0])
	send(t, cluster.Client(), clashes(&tower{name: "a"}, &tower{name: "b"}, 0, 3))
	get := func(path string) *bufio.Reader {
		request, err := http.NewRequestWithContext(patiently(t), http.MethodGet, "http://"+address+path, nil)
		must(t, err)
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		t.Cleanup(func() { _ = answer.Body.Close() })
		return bufio.NewReader(answer.Body)
	}
	if whole, err := io.ReadAll(get("/v1/verdicts")); err != nil || strings.Count(string(whole), "\n") != 3 {
		t.Fatalf("a whole read gives %s, %v", whole, err)
	}
	// A follower is sure to be under way when the node dies.
	follower := get("/v1/verdicts?follow=true")
	_, err := follower.ReadString('\n')
	must(t, err)
	cluster.Nodes[0].Kill()
	if _, err := io.ReadAll(follower); err == nil {
		t.Error("the answer ends as if it were whole")
	}
}

func TestTheCommandsNeedTheEndOfARead(t *testing.T) {
	// This proxy ends its answer properly, wherever the node's stopped.
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.VersionHeader, "1")
		if r.FormValue("after") == "" {
			_, _ = io.WriteString(w, `{"rule":"r","cursor":"x.1"}`+"\n"+`{"cursor":"x.1"}`+"\n"+`{"rule":"r","cur`)
		} else {
			_, _ = io.WriteString(w, `{"rule":"r","cursor":"x.2"}`+"\n"+`{"cursor":"x.2","end":true}`+"\n")
		}
	}))
	defer proxy.Close()
	if got := lines(t, client.New([]string{proxy.Listener.Addr().String()}, secure.Client{}), client.Query{}); len(got) != 2 {
		t.Errorf("the read gives %q", got)
	}
}
