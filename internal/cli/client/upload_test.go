package client_test

import (
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func TestEveryCopyOfAFinalEventIsSealedAndNoOther(t *testing.T) {
	final, err := client.FinalLines(strings.NewReader(line(1) + line(2) + line(3) + line(2) + line(3) + line(1)))
	if got := slices.Sorted(maps.Keys(final)); err != nil || !slices.Equal(got, []int{3, 5}) {
		t.Errorf("the final lines are %v, %v", got, err)
	}
}

// The link turns slow in mid-upload, and then carries no large request to its end.
func TestUploadShrinksItsRequestsUntilTheyGetThrough(t *testing.T) {
	const events, carried = 1000, 20 << 10
	var trace strings.Builder
	for seq := 1; seq <= events; seq++ {
		trace.WriteString(line(seq))
	}
	backend := new(apitest.Backend)
	node := api.New(backend, api.Options{})
	var requests atomic.Int64
	c := connect(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) > 2 && r.ContentLength > carried {
			panic(http.ErrAbortHandler)
		}
		node.ServeHTTP(w, r)
	}))
	saved, err := c.Upload(t.Context(), strings.NewReader(trace.String()), client.Upload{Timeout: 10 * time.Second})
	if got := backend.State().Events; err != nil || saved != events || len(got) != events || got[events-1].Seq != events {
		t.Errorf("reported %d of %d events saved, and %v", saved, len(got), err)
	}
}
