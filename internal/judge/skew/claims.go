package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Measured bounds are facts, but reported offsets and the declared epsilon are claims. Every proof
// and refutation that rests on a claim takes its range from here, and gives up as much as the
// two clocks' own evidence contradicts. What is withheld leaves a violation possible, so it hides none.

// claimed returns the range that two clocks' offsets give for a minus b, and whether it counts.
func claimed(a, b *Clock) (event.Range, bool) {
	if a.denied || b.denied || !ReportsHold(a, b) {
		return event.Range{}, false
	}
	ra, _ := a.Reported()
	rb, _ := b.Reported()
	// A slow cluster makes both overrun their offsets alike. Any more may be a false offset, half of it hidden by delay.
	more := 2 * (int64(a.overrun) - int64(b.overrun)) * event.ArrivalGrain
	d := bounds.Difference(ra, rb)
	return event.Range{Lo: d.Lo + min(more, 0), Hi: d.Hi + max(more, 0)}, true
}

// ReportsHold reports whether both clocks have reported offsets, and no measurement
// on a reference that they share contradicts those.
func ReportsHold(a, b *Clock) bool {
	ra, aReports := a.Reported()
	rb, bReports := b.Reported()
	for i := 0; aReports && bReports && i < int(a.measured); i++ {
		if j := b.find(a.bounds[i].Ref, i); j >= 0 && !bounds.Overlap(bounds.Difference(a.bounds[i].Range, b.bounds[j].Range), bounds.Difference(ra, rb)) {
			return false
		}
	}
	return aReports && bReports
}

// Start is what a proof by the declaration must allow for in the opening events of some intervals.
type Start struct {
	// latest is the latest reading that any may stand for, and ahead the least that any
	// clock is seen to be ahead of the cluster's time.
	latest, ahead int64
	// truly is the latest of them by their own offsets or measurements.
	truly int64
	// ifSlow is the latest of them if each clock is as slow as its arrivals allow. That counts if Live, which
	// says that a process of the predicate is. Otherwise they are histories, whose arrivals say nothing.
	ifSlow int64
	Live   bool
	// excused is the most that was taken off a lateness, because the clock was once measured to be so far behind.
	excused int64
}

// Start describes one opening event.
func (c *Clock) Start(reading int64) Start {
	s := Start{reading, c.lead.Shown(), reading - c.ownWord().Lo, reading + c.MayBeSlow(), c.Live(), 0}
	if c.n == 0 && c.recalls {
		s.excused = max(-c.Shift, 0)
	}
	if c.Carried {
		// Its clock may have been slow and have caught up since.
		s.latest = max(s.latest, c.arrived)
	}
	if c.measured > 0 || c.recalls {
		s.ahead = max(s.ahead, c.place().Hi)
	}
	return s
}

// Join describes the events of both.
func (s Start) Join(o Start) Start {
	return Start{max(s.latest, o.latest), min(s.ahead, o.ahead), max(s.truly, o.truly), max(s.ifSlow, o.ifSlow), s.Live || o.Live, max(s.excused, o.excused)}
}

// Among takes in whether another process of the predicate is live.
func (s Start) Among(live bool) Start {
	s.Live = s.Live || live
	return s
}

// Reading returns the latest reading of the events.
func (s Start) Reading() int64 { return s.latest }

// Latest returns the latest reading that any start may stand for, against an end on clock c.
func (s Start) Latest(c *Clock) int64 {
	if !s.Live && !c.Live() {
		return s.latest
	}
	// That lag is the cluster's error only as far as c is surely behind too.
	own := s.excused
	if c.measured > 0 || c.recalls {
		own = max(own+min(c.place().Hi, 0), 0)
	}
	return max(s.latest, s.ifSlow+own)
}

// ownWord returns the clock's offset. One that gives none, or a false one, counts as 0, and as anything
// that its measurement leaves open. That goes no further than its width, since the cluster's time may be wrong.
func (c *Clock) ownWord() event.Range {
	if r, reports := c.Reported(); reports && !c.denied {
		return r
	}
	if c.measured == 0 || c.Carried {
		return event.Range{}
	}
	width := c.Spread.Width()
	return event.Range{Lo: max(min(c.Spread.Lo, 0), -width), Hi: min(max(c.Spread.Hi, 0), width)}
}

// Precedes reports whether the declaration puts a reading of clock c after the start. It does so only in
// a history: nothing shows that a live clock which is not measured keeps to epsilon.
func (s Start) Precedes(reading int64, c *Clock, epsilon int64) bool {
	if s.Live || c.Live() {
		return false
	}
	fast := c.ownWord().Hi
	if max(fast, s.truly-s.latest) > epsilon && reading-fast-s.truly <= epsilon {
		// Only the nodes' wall clocks can have put a clock with no offset beside one that is adrift, and they may be wrong.
		// Nor does epsilon replace a measurement that is wide.
		return false
	}
	if more := c.lead.Shown() - s.ahead; more > epsilon {
		// Either the declaration is false or the start's frames are slower, and nothing shows which.
		reading -= more
	}
	return reading-c.MayBeFast()-s.latest > epsilon
}

// Visit saves or restores all of it but Live.
func (s *Start) Visit(c *serial.Codec) {
	if serial.Ints(c, &s.latest, &s.ahead, &s.truly, &s.ifSlow); c.Since(22) {
		serial.Ints(c, &s.excused)
	}
}
