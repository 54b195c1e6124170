package track

import (
	"math"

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

// LabelError says how far the labels of some events may be from their readings, and from when they happened.
type LabelError struct {
	// shift holds their readings minus their labels.
	shift event.Range
	// On the hull's reference, an event happened between its label less slack.Hi and
	// its label less slack.Lo, and those of earlier chunks no later than before.
	slack  event.Range
	before int64
	// narrowest is the least width of any measurement.
	narrowest uint64
}

func widen(r *event.Range, lo, hi int64) { r.Lo, r.Hi = min(r.Lo, lo), max(r.Hi, hi) }

// addClock includes a clock, and events whose labels are their readings less its shift.
func (o *Outline) addClock(c *Clock, first bool) {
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
	widen(&o.shift, shift, shift)
	widen(&o.slack, c.bounds[0].Lo-shift, c.bounds[0].Hi-shift)
}

// addPoint includes an event whose label may have been raised.
func (o *Outline) addPoint(p *Point, c *Clock) {
	o.addShift(c, p.Time-p.Label)
	widen(&o.Labels, p.Label, p.Label)
}

// Prepend makes the outline sum up the chunk before too.
func (o *Outline) Prepend(earlier *Outline) {
	o.Join(&earlier.Hull)
	o.middles.join(&earlier.middles)
	widen(&o.Labels, earlier.Labels.Lo, earlier.Labels.Hi)
	o.LabelError.Prepend(&earlier.LabelError)
}

// Prepend makes it hold for some earlier events too.
func (o *LabelError) Prepend(earlier *LabelError) {
	widen(&o.shift, earlier.shift.Lo, earlier.shift.Hi)
	widen(&o.slack, earlier.slack.Lo, earlier.slack.Hi)
	o.before, o.narrowest = earlier.before, min(o.narrowest, earlier.narrowest)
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

// Keyed reports whether the keys of two chunks give the distances between their events.
func (o *Outline) Keyed(other *Outline) bool {
	return uint64(max(o.Labels.Hi, other.Labels.Hi)-min(o.Labels.Lo, other.Labels.Lo)) < keyRange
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

// LeadOver is Outline.Lead. With bounded, both have bounds on one reference, and those count.
func (o *LabelError) LeadOver(other *LabelError, from, epsilon int64, bounded bool) int64 {
	lead := widest(epsilon, o.narrowest <= uint64(epsilon)) + min(other.shift.Hi-o.shift.Lo, math.MaxInt64/2)
	if bounded && other.before < from-o.slack.Hi {
		lead = min(lead, o.slack.Hi-other.slack.Lo)
	}
	return max(min(lead, keyRange), 0)
}
