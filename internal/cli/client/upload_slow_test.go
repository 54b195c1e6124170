package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestUploadEnlargesItsRequestsHoweverLongTheRoundTrip(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for two slow round trips")
	}
	t.Parallel()
	var trace strings.Builder
	for seq := 1; seq <= 2000; seq++ {
		trace.WriteString(line(seq))
	}
	node := api.New(new(apitest.Backend), api.Options{})
	var requests, shrunk, later atomic.Int64
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch requests.Add(1) {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			shrunk.Store(r.ContentLength)
			fallthrough
		case 3:
			time.Sleep(2100 * time.Millisecond) // The round trip.
		case 4:
			later.Store(r.ContentLength)
		}
		node.ServeHTTP(w, r)
	}))
	if _, err := c.Upload(t.Context(), strings.NewReader(trace.String()), client.Upload{Timeout: time.Minute}); err != nil || later.Load() == 0 {
		t.Fatalf("made %d requests, and returned %v", requests.Load(), err)
	}
	if later.Load() < shrunk.Load()*3/2 {
		t.Errorf("requests went from %d to %d bytes", shrunk.Load(), later.Load())
	}
}
