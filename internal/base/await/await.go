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
