package refclock

import (
	"testing"
	"time"
)

func TestALoneNodeKeepsTheEstimateOfAFrameThatIsOffTime(t *testing.T) {
	c := New(Config{})
	c.SetLimits(100*time.Millisecond, defaultDrift)
	ticket, received, carried := new(Request).Ticket(c.View(), second), second, 0
	for i := range int64(30) {
		now, trip := second+(i+1)*100*ms, ms+i%3*2*ms
		r := NewRequest(ticket, received, now+us, c.View().Drift())
		run := r.Add(nil, Glance{now, c.source.base + now, now}, "p", 0)
		r.Arrive(c.View(), now+trip)
		if m := r.Measure(c.View(), run); m.Carried() {
			if carried++; !m.Estimated || m.Estimate < m.Bounds[0].Lo || m.Estimate > m.Bounds[0].Hi {
				t.Errorf("frame %d has %+v", i, m)
			}
		}
		ticket, received = r.Ticket(c.View(), now+trip), now+trip+ms
	}
	if carried == 0 {
		t.Error("no frame was off time")
	}
}
