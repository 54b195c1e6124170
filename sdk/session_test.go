package sdk

import (
	"net"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/arrival"
)

func TestASlowGreetingDoesNotMakeASessionPatientForGood(t *testing.T) {
	l := &link{cfg: new(defaults())}
	l.contact.Store(noContact)
	conn, _ := net.Pipe()
	s, now := newSession(l, "node:1", conn), arrival.Now()
	s.roundTrip.Store(int64(2 * time.Second))
	s.reply.Echo, s.arrived = now, func() int64 { return now + int64(time.Millisecond) }
	if s.hear(); s.patience() != doubtAfter+2*time.Millisecond {
		t.Errorf("after a round trip of 1 ms it waits %v", s.patience())
	}
}
