// Package dialtime has timeouts that stand still while a name is looked up.
//
// With one name server down, each lookup takes the resolver's 5 s and then succeeds. That says nothing
// of the host, so it must not use up the time that the host is given to answer.
package dialtime

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"os"
	"sync"
	"time"
)

// LongestLookups is the most by which lookups put a timeout off.
const LongestLookups = 30 * time.Second

// ErrLookup is the cause of a timeout that ran out in a lookup, before the host was asked.
var ErrLookup = errors.New("the name servers do not answer")

// Timer runs except during the lookups that are made with its context.
type Timer struct {
	mu    sync.Mutex
	timer *time.Timer
	// deadline leaves out the lookups that have ended, up to the limit.
	deadline, limit time.Time
	// lookups counts those under way, of which there has been one ever since pausedAt.
	lookups  int
	pausedAt time.Time
}

// AfterFunc calls expire with ErrLookup or the cause, unless the timer is stopped first.
func AfterFunc(ctx context.Context, d time.Duration, cause error, expire func(error)) (context.Context, *Timer) {
	deadline := time.Now().Add(d)
	t := &Timer{deadline: deadline, limit: deadline.Add(LongestLookups)}
	t.timer = time.AfterFunc(d, func() {
		if t.LookingUp() && !time.Now().Before(t.limit) {
			cause = ErrLookup
		}
		expire(cause)
	})
	// net.Dialer calls these, also where no HTTP is involved.
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{DNSStart: t.pause, DNSDone: t.resume}), t
}

// WithTimeout is like context.WithTimeout. Only context.Cause tells that the time ran out.
func WithTimeout(ctx context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	return WithTimeoutCause(ctx, d, context.DeadlineExceeded)
}

// WithTimeoutCause is like context.WithTimeoutCause.
func WithTimeoutCause(ctx context.Context, d time.Duration, cause error) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	ctx, timer := AfterFunc(ctx, d, cause, cancel)
	return timed{ctx, timer}, func() {
		timer.Stop()
		cancel(nil)
	}
}

// timed has a deadline that moves, unlike other contexts'. A net.Dialer asks for it after its lookup, and
// shares out what is left between the name's addresses, so that a dead one does not hide the next.
type timed struct {
	context.Context
	timer *Timer
}

func (c timed) Deadline() (time.Time, bool) {
	own := c.timer.expiry()
	if outer, ok := c.Context.Deadline(); ok && outer.Before(own) {
		return outer, true
	}
	return own, true
}

func (t *Timer) expiry() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lookups > 0 || t.deadline.After(t.limit) {
		return t.limit
	}
	return t.deadline
}

// Dialer is like the DialContext of a net.Dialer with that timeout.
func Dialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := WithTimeoutCause(ctx, timeout, &net.OpError{Op: "dial", Net: network, Err: os.ErrDeadlineExceeded})
		defer cancel()
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return conn, Explain(ctx, err)
	}
}

// Explain replaces the error of a dial that its context cut short, which would say only that it was cancelled.
func Explain(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// Stop ends the timer for good.
func (t *Timer) Stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer.Stop()
}

// LookingUp reports whether a lookup is under way.
func (t *Timer) LookingUp() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lookups > 0
}

func (t *Timer) pause(httptrace.DNSStartInfo) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lookups++; t.lookups == 1 {
		t.pausedAt = time.Now()
		t.moveTo(t.limit)
	}
}

func (t *Timer) resume(httptrace.DNSDoneInfo) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lookups--; t.lookups == 0 {
		t.deadline = t.deadline.Add(time.Since(t.pausedAt))
		t.moveTo(t.deadline)
	}
}

// moveTo leaves alone a timer that has expired or been stopped.
func (t *Timer) moveTo(at time.Time) {
	if t.timer.Stop() {
		t.timer.Reset(min(time.Until(at), time.Until(t.limit)))
	}
}
