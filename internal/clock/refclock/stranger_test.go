package refclock

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// The stranger's wall clock is right, and only its steady clock jumps.
func TestAStrangersSteadyClockBlursNoOtherSender(t *testing.T) {
	bug := knownbug.Open(t, "stranger-blurs-lone-node")
	widthAfter := func(jump int64) int64 {
		c := New(Config{Self: "a"})
		c.SetReferences([]string{"a"})
		c.SetLimits(5*time.Millisecond, defaultDrift)
		sender := func() func(at, gained int64) int64 {
			ticket, received := new(Request).Ticket(c.View(), second), second+50*us
			return func(at, gained int64) int64 {
				steady := at + gained
				r := NewRequest(ticket, received, steady+us, c.View().Drift())
				run := r.Add(nil, Glance{steady, c.source.base + at, steady}, "p", 0)
				r.Arrive(c.View(), at+ms)
				m := r.Measure(c.View(), run)
				ticket, received = r.Ticket(c.View(), at+ms), steady+ms+50*us
				return m.Proper()[0].Width()
			}
		}
		good, stranger := sender(), sender()
		good(1200*ms, 0)
		stranger(1200*ms, 0)
		stranger(1400*ms, jump)
		return good(1410*ms, 0)
	}
	if usual, got := widthAfter(0), widthAfter(100*ms); got > usual+ms {
		bug.Shows("a good clock's bounds are %d ms wide, and not %d", got/ms, usual/ms)
	}
}
