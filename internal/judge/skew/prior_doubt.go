package skew

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Doubt returns what arrivals and measurements have shown against the clock, for a judge that begins at the next one.
func (c *Clock) Doubt(next *Clock, epsilon int64) event.Doubt {
	d := event.Doubt{Live: next.laterFile}
	if c.gained > 0 || c.Astray {
		d.Gained = int64(c.gained) * event.ArrivalGrain
	}
	if c.ShownAhead() > epsilon {
		d.Ahead = c.ShownAhead()
	}
	if place := c.place(); next.recalls && !c.Astray && bounds.Out(place, epsilon) {
		d.OutLo, d.OutHi = place.Lo, place.Hi
	}
	return d
}

// Suspect has a clock begin in doubt, by evidence whose events are not known.
func (s *State) Suspect(d *event.Doubt) {
	s.stepped = bounds.Clamp(d.Stepped)
	s.arrivals.ahead.prove(bounds.Clamp(d.Ahead), 0)
	if place := (event.Range{Lo: d.OutLo, Hi: d.OutHi}); place != (event.Range{}) {
		s.where, s.home, s.usual, s.knows = place, place, place.Width(), true
	}
	if d.Gained != 0 || d.Live {
		s.lateness = lateness{timed: true, least: bounds.Clamp(event.MaxTime), gained: bounds.Clamp(d.Gained)}
	}
}

// RecallSteps takes in the sum of the steps that an earlier release judged. It kept no account of those that it excused.
func (s *State) RecallSteps(sum, epsilon int64) {
	if !s.lateness.timed || sum <= 0 || sum >= historyAfter {
		return
	}
	s.lateness.gained = max(s.lateness.gained, sum)
	if sum > LeastLeap(epsilon) && !s.knows && !s.Astray(epsilon) {
		// It excused these even if arrivals were not back where they had been.
		s.stepped, s.shift = sum, sum
		s.arrivals.lead, s.arrivals.punctual = bounds.Clamp(s.arrivals.lead-sum), pace{}
	}
}
