package workerpool

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

func TestAPoolAmongOthersSharesALongBurst(t *testing.T) {
	OwnThreads()
	t.Cleanup(func() { owned.Store(0) })
	await.Until(t, "other tests' workers to leave", func() bool { return working.Load() == 0 })
	c, other := New(4), New(4)
	for _, n := range []int{40, 2, 3} {
		other.Each(2, func(int, int) {})
		byHand, helped := make([][]int, c.Size()), make(chan struct{}, n)
		c.Each(n, func(worker, task int) {
			switch byHand[worker] = append(byHand[worker], task); {
			case worker > 0:
				helped <- struct{}{}
			case task == 0:
				time.Sleep(4 * worthWaking)
			case len(byHand[0]) == 2 && n == 40:
				// This hangs unless a worker comes.
				<-helped
			}
		})
		if done := slices.Sorted(slices.Values(slices.Concat(byHand...))); len(done) != n || len(slices.Compact(done)) != n {
			t.Errorf("it did %v of %d tasks", done, n)
		}
	}
}
