package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// badEnd is an end of a disputed message whose clock was in doubt by itself. It outlasts that event.
// The other clock may be wrong as well, so this one explains the message only by moving.
type badEnd struct {
	bad bool
	// mustMove says that its own doubt lasts until it has.
	mustMove bool
	// at is where the clock stood, if placed, and offset where it claimed to, if it reports.
	placed, reports bool
	at, offset      event.Range
	// steps is the sum of its steps when it last stood there, from the event at position pos on.
	steps int64
	pos   uint64
}

// standing returns where e's clock is against the cluster's time: its measurement, or else its reading less its arrival.
// An event may wait for its frame, and that may be late, so best goes by the promptest of the last frames.
func (e At) standing() (at, best event.Range, measured, known bool) {
	clock := e.Clock()
	if clock.Measured() || clock.Carried {
		return clock.Spread, clock.Spread, true, true
	}
	at = moved(at, clampOffset(e.Point().Time-clock.arrived))
	late := min(max(int64(clock.promptest)*event.ArrivalGrain-at.Lo, 0), leastLeap(0))
	return at, moved(at, late), false, clock.arrived != 0
}

// note takes in the event e, while that is kept, and how far its clock has to move. If the other
// end is bad, bounds that put this one out cannot show the skew, and it must move too.
func (b *badEnd) note(e At, other *badEnd, by int64) {
	switch {
	case !e.OK(), b.bad && b.pos == e.Pos():
		return
	case !e.Has(Bad) && !steppedShort(e, by) && (!other.bad || !out(e.Clock().Spread, e.Epsilon())):
		*b = badEnd{}
		return
	}
	*b = badEnd{bad: true, mustMove: mustMove(e, by), steps: e.steps(), pos: e.Pos()}
	_, b.at, _, b.placed = e.standing()
	b.offset, b.reports = e.Clock().Reported()
}

// moved takes in a later event. It reports whether the clock was bad, and has moved so far, forward or back.
func (b *badEnd) moved(e At, by int64) bool {
	if !b.bad || b.mustMove {
		return b.bad
	}
	size, clock := abs(by), e.Clock()
	at, best, measured, known := e.standing()
	known = known && b.placed
	if offset, reports := clock.Reported(); reports && b.reports && !clock.denied && !clock.belied {
		// An offset that a step had widened also narrows if the step is excused.
		rear, front := advance(b.offset, offset, by)
		if shown, _ := advance(b.at, best, by); rear >= size && (front >= size || !known || shown >= size) {
			return true
		}
	}
	steps := e.steps()
	stepped := reaches(steps-b.steps, by)
	if !known {
		return stepped
	}
	rear, front := advance(b.at, at, by)
	if rear < size/2 {
		// Any steps so far have only undone drift.
		b.steps = steps
	}
	// A late frame is like that of a clock that went back, so arrivals show that only together with steps.
	return rear >= size && (stepped || front >= size && (measured || by > 0))
}

// advance returns how far each end of a range has moved in the direction of by. A delay holds a measurement's rear back.
func advance(from, to event.Range, by int64) (rear, front int64) {
	from, to = moved(from, 0), moved(to, 0)
	if by > 0 {
		return to.Lo - from.Lo, to.Hi - from.Hi
	}
	return from.Hi - to.Hi, from.Lo - to.Lo
}

func (b *badEnd) visit(c *serial.Codec) {
	if b.bad {
		c.Bools(&b.mustMove, &b.placed, &b.reports)
		serial.Ints(c, &b.at.Lo, &b.at.Hi, &b.offset.Lo, &b.offset.Hi, &b.steps)
		serial.Ints(c, &b.pos)
	}
}
