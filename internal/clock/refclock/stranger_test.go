package refclock

import (
	"testing"
	"time"
)

// sendersToALoneNode returns a maker of senders. One posts an event when its clocks have gained so much, and returns the width of the range that dates it.
func sendersToALoneNode() func() func(at, steadyGain, wallGain int64) int64 {
	c := New(Config{Self: "a"})
	c.SetReferences([]string{"a"})
	c.SetLimits(5*time.Millisecond, defaultDrift)
	return func() func(at, steadyGain, wallGain int64) int64 {
		ticket, received := new(Request).Ticket(c.View(), second), second+50*us
		return func(at, steadyGain, wallGain int64) int64 {
			steady := at + steadyGain
			r := NewRequest(ticket, received, steady+us, c.View().Drift())
			run := r.Add(nil, Glance{steady, c.source.base + at + wallGain, steady}, "p", 0)
			r.Arrive(c.View(), at+ms)
			m := r.Measure(c.View(), run)
			ticket, received = r.Ticket(c.View(), at+ms), steady+ms+50*us
			return m.Bounds[0].Width()
		}
	}
}

// The stranger's wall clock is right, and only its steady clock jumps.
func TestAStrangersSteadyClockBlursNoOtherSender(t *testing.T) {
	widthAfter := func(jump int64) int64 {
		sender := sendersToALoneNode()
		good, stranger := sender(), sender()
		good(1200*ms, 0, 0)
		stranger(1200*ms, 0, 0)
		stranger(1400*ms, jump, 0)
		return good(1410*ms, 0, 0)
	}
	if usual, got := widthAfter(0), widthAfter(100*ms); got > usual+ms {
		t.Errorf("a good clock's bounds are %d ms wide, and not %d", got/ms, usual/ms)
	}
}

// Both of the stranger's clocks are 10% fast.
func TestAStrangersFastClocksBlurNoOtherSender(t *testing.T) {
	for _, every := range []int64{20 * ms, 200 * ms} {
		sender := sendersToALoneNode()
		good, stranger := sender(), sender()
		for at := 1100 * ms; at < 5*second; at += 20 * ms {
			if gain := (at - second) / 10; at%every == 0 {
				stranger(at, gain, gain)
			}
			if at%(100*ms) != 0 {
				continue
			}
			if width := good(at+5*ms, 0, 0); width > 2*ms {
				t.Fatalf("beside frames every %d ms, a good clock's bounds are %d ms wide at %d ms", every/ms, width/ms, at/ms)
			}
		}
	}
}
