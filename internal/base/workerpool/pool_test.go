package workerpool_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/workerpool"
)

func TestEveryTaskIsDoneOnceAndNoHandDoesTwoAtATime(t *testing.T) {
	for workers := range 6 {
		c := workerpool.New(workers)
		for _, n := range []int{0, 1, 1000, 5, 1000} {
			// The race detector objects if two goroutines share a worker's list.
			byHand := make([][]int, c.Size())
			c.Each(n, func(worker, task int) { byHand[worker] = append(byHand[worker], task) })
			done := slices.Sorted(slices.Values(slices.Concat(byHand...)))
			if len(done) != n || len(slices.Compact(done)) != n || n > 0 && done[n-1] != n-1 {
				t.Errorf("%d workers did %v of %d tasks", workers, done, n)
			}
		}
	}
}
