// Package ctxtime waits for time to pass, unless a context ends first.
package ctxtime

import (
	"context"
	"time"
)

// Wait returns the cause of ctx's end, if that came first.
func Wait(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// Sleep is Wait for loops. It reports false if ctx ended first.
func Sleep(ctx context.Context, d time.Duration) bool { return Wait(ctx, d) == nil }
