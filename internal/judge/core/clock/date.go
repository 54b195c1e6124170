package clock

import "github.com/skewmon/skewmon/internal/model/event"

// perfect is the cluster's time, as a clock.
var perfect = Clock{Traits: Measured | Credible}

// Sure reports whether Span rests on the clock's own bounds, or on an offset that nothing contradicts.
func (c *Clock) Sure() bool {
	if c.Is(Measured) {
		return !c.Is(Carried)
	}
	return c.Is(Credible)
}

// Dating says when an event happened in the cluster's time, and what that rests on.
type Dating struct {
	event.Range
	Basis Basis
	// Skewed says that the clock is out, or has a sign of that and no measurement.
	Skewed bool
}

// Date dates a reading that has a label. Without bounds it allows epsilon, which is a basis only in a history.
func (c *Clock) Date(reading, label, epsilon int64) Dating {
	agreement := Agree(c, &perfect, epsilon)
	d := Dating{Range: minus(point(reading), c.Span), Skewed: agreement == Skew || agreement > Declare && !c.Is(Measured)}
	switch {
	case c.Sure() && c.Is(Measured):
		d.Basis = ByBounds
	case c.Sure():
		d.Basis = ByOffsets
	default:
		d.Range = minus(cover(d.Range, point(label)), event.Range{Lo: -epsilon, Hi: epsilon})
		if c.Is(History) && !c.Is(Measured) {
			d.Basis = ByEpsilon
		}
	}
	return d
}
