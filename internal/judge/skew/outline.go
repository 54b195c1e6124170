package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Outline sums up the clocks of a chunk, so that its events can be compared with
// another chunk's by their keys alone.
type Outline struct {
	Hull
	// Labels holds the labels that the events were given.
	Labels event.Range
	LabelError
	middles middles
}

// AddClock includes a clock, and events whose labels are their readings less its shift.
func (o *Outline) AddClock(c *Clock, first bool) {
	if first {
		empty := event.Range{Lo: math.MaxInt64, Hi: math.MinInt64}
		*o = Outline{Hull: HullOf(c), Labels: empty, LabelError: LabelError{empty, empty, c.earlier, math.MaxUint64}}
		o.middles.reset(c)
	} else {
		o.Include(c)
	}
	o.middles.include(c)
	o.addShift(c, c.Shift)
	for i := range c.bounds[:c.measured] {
		o.narrowest = min(o.narrowest, uint64(c.bounds[i].Width()))
	}
}

func (o *Outline) addShift(c *Clock, shift int64) {
	bounds.Widen(&o.shift, shift, shift)
	bounds.Widen(&o.slack, c.bounds[0].Lo-shift, c.bounds[0].Hi-shift)
}

// AddEvent includes an event whose label may have been raised.
func (o *Outline) AddEvent(reading, label int64, c *Clock) {
	o.addShift(c, reading-label)
	bounds.Widen(&o.Labels, label, label)
}

// Prepend makes the outline sum up the chunk before too.
func (o *Outline) Prepend(earlier *Outline) {
	o.Join(&earlier.Hull)
	o.middles.join(&earlier.middles)
	bounds.Widen(&o.Labels, earlier.Labels.Lo, earlier.Labels.Hi)
	o.LabelError.Prepend(&earlier.LabelError)
}

// Agree is like Hull.Agree, but may say Declared of clocks that some reference confirms.
func (o *Outline) Agree(other *Outline, epsilon int64) (Agreement, bool) {
	if agreement, ok := o.Hull.Agree(&other.Hull, epsilon); ok || !o.plain || !other.plain {
		return agreement, ok
	}
	return o.middles.agree(&other.middles, epsilon)
}

// Measured reports whether all the clocks have bounds from the traffic, and no others. Their
// events then come from a client whose stamps and bounds cannot contradict each other.
func (o *Outline) Measured() bool { return o.plain && o.shared }

// KeyRange is the greatest distance between two labels that events' keys are used for.
const KeyRange = 1<<44 - 1

// Keyed reports whether the keys of two chunks give the distances between their events.
func (o *Outline) Keyed(other *Outline) bool {
	return uint64(max(o.Labels.Hi, other.Labels.Hi)-min(o.Labels.Lo, other.Labels.Lo)) < KeyRange
}

// Lead returns the most by which the label of a start in o can exceed that of an end
// in other, while the two intervals may still overlap or seem to. Bounds count only if
// refute. The same then holds for all earlier ends, if the start is not before label from.
func (o *Outline) Lead(other *Outline, from, epsilon int64, refute bool) int64 {
	return o.LeadOver(&other.LabelError, from, epsilon, refute && o.comparable(&other.Hull))
}

// Leads is Lead both ways round.
func (o *Outline) Leads(other *Outline, from, otherFrom, epsilon int64, refute bool) (lead, otherLead int64) {
	bounded := refute && o.comparable(&other.Hull)
	return o.LeadOver(&other.LabelError, from, epsilon, bounded), other.LeadOver(&o.LabelError, otherFrom, epsilon, bounded)
}

// MeasuredOn returns the reference on which all the clocks were first measured, or 0.
func (o *Outline) MeasuredOn() uint64 {
	if o.shared {
		return o.ref
	}
	return TrueTime
}

// Widest is the gap between readings beyond which nothing is in doubt. With fine bounds,
// a range no wider than epsilon whose middle is within epsilon reaches further.
func Widest(epsilon int64, fine bool) int64 {
	if fine {
		return epsilon + epsilon/2
	}
	return epsilon
}

// Belie notes that a message has contradicted the offset of one of the outline's clocks.
func (o *Outline) Belie(c *Clock) { c.Belied, o.shared = true, o.shared && c.Measured() }

// CountBack lets a later measurement count for one of the outline's clocks.
func (o *Outline) CountBack(c, then *Clock) { c.then, o.plain = then, false }

// HotLine returns where Measured reads, for prefetching.
func (o *Outline) HotLine() prefetch.Address { return prefetch.Of(&o.plain) }
