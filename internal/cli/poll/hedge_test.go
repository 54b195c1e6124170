package poll

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

func TestASecondRequestCoversOneSlowAnswer(t *testing.T) {
	type answer struct {
		took  time.Duration
		state string
	}
	for name, c := range map[string]struct {
		before  time.Duration
		answers []answer
		want    answer
	}{
		"prompt":                    {1, []answer{{9, "b"}}, answer{9, "b"}},
		"one is slow":               {1, []answer{{50, "a"}, {1, "a"}}, answer{11, "a"}},
		"both are slow":             {1, []answer{{50, "a"}, {50, "a"}}, answer{50, "a"}},
		"the second is turned away": {1, []answer{{50, "a"}, {1, "busy"}}, answer{50, "a"}},
		"it is always slow":         {50, []answer{{50, "a"}}, answer{50, "a"}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var asked atomic.Int64
			began := time.Now()
			got := hedged(t.Context(), sample{ended: instant(int64(c.before)), state: "a"}, 10, func(ctx context.Context) outcome {
				a := c.answers[asked.Add(1)-1]
				ctxtime.Sleep(ctx, a.took)
				return outcome{sample{state: a.state}, ctx.Err()}
			})
			if (answer{time.Since(began), got.state}) != c.want || int(asked.Load()) != len(c.answers) {
				t.Errorf("%s: got %q after %v and %d requests", name, got.state, time.Since(began), asked.Load())
			}
		})
	}
}
