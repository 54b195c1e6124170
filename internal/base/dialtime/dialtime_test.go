package dialtime

import (
	"context"
	"errors"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"
)

// A net.Dialer shares out the time that is left after the lookup between a name's addresses. With no deadline, a dead first one takes it all.
func TestADialerSeesTheDeadlineAsItIsAfterItsLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		trace := httptrace.ContextClientTrace(ctx)
		trace.DNSStart(httptrace.DNSStartInfo{})
		time.Sleep(5 * time.Second)
		trace.DNSDone(httptrace.DNSDoneInfo{})
		if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) != 4*time.Second {
			t.Errorf("the deadline is %v: %t", deadline, ok)
		}
	})
}

func TestOnlyLookupsPutATimeoutOff(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		lookups [][2]time.Duration
		ends    time.Duration
		cause   error
	}{
		"none":        {nil, 2 * s, context.DeadlineExceeded},
		"one":         {[][2]time.Duration{{s, 6 * s}}, 7 * s, context.DeadlineExceeded},
		"overlapping": {[][2]time.Duration{{0, 5 * s}, {s, 6 * s}}, 8 * s, context.DeadlineExceeded},
		"in turn":     {[][2]time.Duration{{0, 5 * s}, {6 * s, 11 * s}}, 12 * s, context.DeadlineExceeded},
		"too late":    {[][2]time.Duration{{3 * s, 8 * s}}, 2 * s, context.DeadlineExceeded},
		"endless":     {[][2]time.Duration{{0, time.Hour}}, 2*s + LongestLookups, ErrLookup},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, cancel := WithTimeout(t.Context(), 2*s)
			defer cancel()
			trace := httptrace.ContextClientTrace(ctx)
			for _, lookup := range c.lookups {
				time.AfterFunc(lookup[0], func() { trace.DNSStart(httptrace.DNSStartInfo{}) })
				time.AfterFunc(lookup[1], func() { trace.DNSDone(httptrace.DNSDoneInfo{}) })
			}
			<-ctx.Done()
			if took := time.Since(began); took != c.ends || !errors.Is(context.Cause(ctx), c.cause) {
				t.Errorf("%s: it ended after %v with %v", name, took, context.Cause(ctx))
			}
		})
	}
}
