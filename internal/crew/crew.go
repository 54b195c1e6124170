// Package crew shares a short burst of work among several cores.
package crew

import (
	"sync"
	"sync/atomic"
)

// Each calls do once for each task below n, and returns when all are done. Up to
// the given number of hands, counted from 0, work at once. The caller is hand 0,
// and never waits for a hand that has not begun, so on a busy machine it loses
// little against working alone.
func Each(hands, n int, do func(hand, task int)) {
	if hands = min(hands, n); hands <= 1 {
		for task := range n {
			do(0, task)
		}
		return
	}
	var next atomic.Int64
	var left sync.WaitGroup
	left.Add(n)
	work := func(hand int) {
		done := 0
		for task := int(next.Add(1)) - 1; task < n; task = int(next.Add(1)) - 1 {
			do(hand, task)
			done++
		}
		if done > 0 {
			left.Add(-done)
		}
	}
	for hand := 1; hand < hands; hand++ {
		go work(hand)
	}
	work(0)
	left.Wait()
}
