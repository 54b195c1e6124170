package verify

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

const (
	pollEvery  = 20 * time.Millisecond
	roundEvery = 100 * time.Millisecond
	// confirmLimit is how long a fault may take to show, and recoveryLimit how
	// long a cluster may take to be whole again after one.
	confirmLimit  = 15 * time.Second
	recoveryLimit = 90 * time.Second
)

// every calls f with pauses in between, until ctx ends.
func every(ctx context.Context, pause time.Duration, f func()) {
	for ctxtime.Sleep(ctx, pause) {
		f()
	}
}

// waitFor reports whether the condition came to hold within the limit.
func waitFor(ctx context.Context, limit time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !holds() {
		if !ctxtime.Sleep(ctx, pollEvery) {
			return false
		}
	}
	return true
}
