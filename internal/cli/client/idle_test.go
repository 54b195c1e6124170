package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestAnUploadThatIsIdleWhileItsNodeIsReplacedGoesOn(t *testing.T) {
	t.Parallel()
	backend := withVerdicts(0)
	handler, asked := api.New(backend, api.Options{}), new(atomic.Int32)
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		asked.Add(1)
	}))
	next := httptest.NewServer(handler)
	defer old.Close()
	defer next.Close()
	join := func(node *httptest.Server) {
		backend.Update(func(s *apitest.State) { s.Nodes = append(s.Nodes, node.Listener.Addr().String()) })
	}
	join(old)
	c := client.New([]string{old.Listener.Addr().String()}, secure.Client{})
	c.FollowMembers()
	trace, input := io.Pipe()
	defer input.Close()
	done := make(chan error, 1)
	go func() {
		_, err := c.Upload(t.Context(), trace, client.Upload{Live: true, Timeout: 10 * time.Second})
		done <- err
	}()
	await.Until(t, "it to ask who the members are", func() bool { return asked.Load() > 0 })
	join(next)
	// Each request shows that the answer before it has been read.
	enough := asked.Load() + 3
	await.Until(t, "it to hear of the newcomer", func() bool { return asked.Load() >= enough })
	old.Close()
	if _, err := io.WriteString(input, line(1)+"\n"); err != nil {
		t.Fatal(err)
	}
	input.Close()
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// To wait for both would take longer than the timeout.
func TestAnUploadPassesTwoSilentNodesInTime(t *testing.T) {
	t.Parallel()
	live := httptest.NewServer(api.New(withVerdicts(0), api.Options{}))
	defer live.Close()
	var addresses []string
	for range 2 {
		silent := httptest.NewUnstartedServer(nil)
		defer silent.Close()
		addresses = append(addresses, silent.Listener.Addr().String())
	}
	c := client.New(append(addresses, live.URL), secure.Client{})
	c.FollowMembers()
	if saved, err := c.Upload(t.Context(), strings.NewReader(line(1)+"\n"), client.Upload{Timeout: 15 * time.Second}); saved != 1 || err != nil {
		t.Errorf("it saved %d events, with %v", saved, err)
	}
}
