package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
)

// farEnd delays what it writes, in order, or drops it once it is frozen.
type farEnd struct {
	net.Conn
	delay  atomic.Int64
	frozen atomic.Bool
	writes atomic.Int64
	last   chan struct{}
}

func (c *farEnd) Write(b []byte) (int, error) {
	before, done, copied := c.last, make(chan struct{}), append([]byte(nil), b...)
	c.last = done
	c.writes.Add(1)
	time.AfterFunc(time.Duration(c.delay.Load()), func() {
		defer close(done)
		if before != nil {
			<-before
		}
		if !c.frozen.Load() {
			_, _ = c.Conn.Write(copied)
		}
	})
	return len(b), nil
}

func linkTo(t *testing.T, delay time.Duration) (*Link, *farEnd) {
	server := startPort(t, Config{})
	link := startPort(t, Config{}).NewLink(server.cfg.Self, "test")
	go link.Run(t.Context(), func() {})
	accepted, err := server.Service("test").Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = accepted.Close() })
	conn := &farEnd{Conn: accepted}
	conn.delay.Store(int64(delay))
	go func() { _ = Receive(conn, func([]byte) {}, func([]byte) {}) }()
	return link, conn
}

// The quick pulses of a link that was idle take a round trip to begin.
func TestAFarPeerIsNotTakenForQuietWhenItsLinkWakes(t *testing.T) {
	t.Parallel()
	now := time.Now()
	ago := func(ms int) time.Time { return now.Add(-time.Duration(ms) * time.Millisecond) }
	l := &Link{pulsed: ago(600), sent: ago(250), busy: ago(250)}
	if l.lively(now) {
		t.Error("a near peer is still lively")
	}
	if l.distance.note(300*time.Millisecond + pulse); !l.lively(now) {
		t.Error("a far peer is quiet before it could have answered")
	}
	if l.lively(now.Add(300 * time.Millisecond)) {
		t.Error("a far peer is never quiet")
	}
}

func TestOneSlowAnswerDoesNotMakeAPeerFar(t *testing.T) {
	t.Parallel()
	var d distance
	for _, took := range []time.Duration{pulse, pulseTimeout} {
		if d.note(took); d.roundTrip() != 0 {
			t.Errorf("after %v, it is %v away", took, d.roundTrip())
		}
	}
}

func TestALinkLearnsThatItsPeerIsFarAndStillNoticesAFreeze(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	for name, first := range map[string]time.Duration{"from the start": delay, "later": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link, conn := linkTo(t, first)
			await.Until(t, "the first pulses", func() bool { return conn.writes.Load() > 2 })
			conn.delay.Store(int64(delay))
			await.Until(t, "the distance to be known", func() bool {
				link.rouse()
				return link.State().RoundTrip >= delay-pulse
			})
			conn.frozen.Store(true)
			ctx, cancel := link.WhileLively(t.Context())
			defer cancel()
			await.Until(t, "the call to end", func() bool { return context.Cause(ctx) != nil })
		})
	}
}
