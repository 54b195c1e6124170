// Package await lets tests wait on a condition with a deadline.
package await

import (
	"testing"
	"time"
)

const (
	// deadline is generous, so that only a real failure reaches it on a busy machine.
	deadline = time.Minute
	poll     = 10 * time.Millisecond
)

// Until returns once holds does, and fails the test if that takes a minute.
func Until(tb testing.TB, what string, holds func() bool) {
	tb.Helper()
	for end := time.Now().Add(deadline); !holds(); time.Sleep(poll) {
		if time.Now().After(end) {
			tb.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Stall calls do, and returns the longest that the host kept this program from running meanwhile.
func Stall(do func()) time.Duration {
	done, longest := make(chan struct{}), make(chan time.Duration, 1)
	go func(last time.Time) {
		var worst time.Duration
		for running := true; running; {
			select {
			case <-done:
				running = false
			case <-time.After(poll):
			}
			now := time.Now()
			worst, last = max(worst, now.Sub(last)), now
		}
		longest <- worst
	}(time.Now())
	func() { defer close(done); do() }()
	return <-longest
}
