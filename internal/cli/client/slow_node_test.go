package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/apitest"
)

func counted(asked *atomic.Int32, node http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		node.ServeHTTP(w, r)
	})
}

// followTo fails unless the verdicts are those of withVerdicts. It shows each the number so far.
func followTo(t *testing.T, c *client.Client, count int64, each func(int64)) {
	t.Helper()
	next, enough := int64(0), errors.New("enough")
	err := c.Verdicts(t.Context(), client.Query{Follow: true, Patience: time.Minute}, func(line []byte) error {
		if v, _, err := jsonl.ParseVerdict(line); err != nil || v.From != next {
			return fmt.Errorf("verdict %d is %s", next, line)
		}
		if next++; next == count {
			return enough
		}
		each(next)
		return nil
	})
	if !errors.Is(err, enough) {
		t.Fatal(err)
	}
}

func TestAFollowerLeavesASlowNodeWithNoGapOrRepeat(t *testing.T) {
	slow := withVerdicts(3)
	slow.Update(func(s *apitest.State) { s.Sluggish = true })
	followTo(t, connect(t, api.New(slow, api.Options{}), api.New(withVerdicts(50), api.Options{})), 50, func(int64) {})
}

func TestAFollowerStaysAtASlowNodeIfNoOtherServesIt(t *testing.T) {
	for others, wantAsked := range []int32{1, 2} {
		slow, asked := withVerdicts(1), new(atomic.Int32)
		slow.Update(func(s *apitest.State) { s.Sluggish = true })
		nodes := []http.Handler{counted(asked, api.New(slow, api.Options{})), http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })}
		// Each verdict is made only once the one before is read, so the node says that it is slow long before the last.
		followTo(t, connect(t, nodes[:1+others]...), 20, func(next int64) { slow.Publish(apitest.Violation("r", "a", "b", next, true)) })
		if asked.Load() != wantAsked {
			t.Errorf("with %d other nodes it was asked %d times; want %d", others, asked.Load(), wantAsked)
		}
	}
}
