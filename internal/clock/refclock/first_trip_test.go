package refclock

import (
	"testing"
	"time"
)

func TestOneSlowTripGivesNoEstimate(t *testing.T) {
	for trip, estimated := range map[int64]bool{ms: true, 40 * ms: false} {
		c := New(Config{Self: "a"})
		c.SetReferences([]string{"a"})
		c.SetLimits(5*time.Millisecond, defaultDrift)
		const at = 2 * second
		r := NewRequest(new(Request).Ticket(c.View(), second), second+50*us, at+us, c.View().Drift())
		run := r.Add(nil, Glance{at, c.source.base + at, at}, "p", 0)
		r.Arrive(c.View(), at+trip)
		if m := r.Measure(c.View(), run); m.N == 0 || m.Estimated != estimated {
			t.Errorf("after a trip of %d ms the measurement is %+v", trip/ms, m)
		}
	}
}
