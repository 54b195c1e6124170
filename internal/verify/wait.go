package verify

import (
	"context"
	"time"
)

const (
	pollEvery  = 20 * time.Millisecond
	roundEvery = 100 * time.Millisecond
	// confirmLimit is how long a fault may take to show, and recoveryLimit how
	// long a cluster may take to be whole again after one.
	confirmLimit  = 15 * time.Second
	recoveryLimit = 90 * time.Second
)

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// every calls f with pauses in between, until ctx ends.
func every(ctx context.Context, pause time.Duration, f func()) {
	for sleep(ctx, pause) {
		f()
	}
}

// waitFor reports whether the condition came to hold within the limit.
func waitFor(ctx context.Context, limit time.Duration, holds func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !holds() {
		if !sleep(ctx, pollEvery) {
			return false
		}
	}
	return true
}
