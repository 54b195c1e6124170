package crew_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/crew"
)

func TestEveryTaskIsDoneOnceAndNoHandDoesTwoAtATime(t *testing.T) {
	for hands := range 6 {
		c := crew.New(hands)
		for _, n := range []int{0, 1, 1000, 5, 1000} {
			// The race detector objects if two goroutines share a hand's list.
			byHand := make([][]int, c.Size())
			c.Each(n, func(hand, task int) { byHand[hand] = append(byHand[hand], task) })
			done := slices.Sorted(slices.Values(slices.Concat(byHand...)))
			if len(done) != n || len(slices.Compact(done)) != n || n > 0 && done[n-1] != n-1 {
				t.Errorf("%d hands did %v of %d tasks", hands, done, n)
			}
		}
	}
}
