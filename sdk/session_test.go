package sdk

import (
	"net"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

func TestASlowGreetingDoesNotMakeASessionPatientForGood(t *testing.T) {
	l := &link{cfg: new(defaults())}
	l.contact.Store(noContact)
	conn, _ := net.Pipe()
	s, now := newSession(l, "node:1", conn), socktime.Now()
	s.roundTrip.Store(int64(2 * time.Second))
	s.reply.Echo, s.arrived = now, func() int64 { return now + int64(time.Millisecond) }
	if s.hear(); s.patience() != doubtAfter+2*time.Millisecond {
		t.Errorf("after a round trip of 1 ms it waits %v", s.patience())
	}
}

func TestASilentNodeGetsFewerAndFewerBatches(t *testing.T) {
	l := &link{cfg: new(defaults())}
	l.contact.Store(&contact{Settings: wire.Settings{FlushEvery: asked}})
	conn, _ := net.Pipe()
	s, sent := newSession(l, "node:1", conn), map[time.Duration]int{}
	s.silentSince.Store(1)
	for since := time.Duration(0); since < 20*time.Second; since += asked {
		if now := 1 + int64(since); !s.holdsBack(now) {
			s.wroteAt = now
			sent[since.Truncate(10*time.Second)]++
		}
	}
	if first, later := sent[0], sent[10*time.Second]; first > 30 || later != 5 {
		t.Errorf("it sent %d batches in the first 10 s, and %d in the next", first, later)
	}
}
