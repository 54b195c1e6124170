package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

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

// LeadOver is Outline.Lead. With bounded, both have bounds on one reference, and those count.
func (o *LabelError) LeadOver(other *LabelError, from, epsilon int64, bounded bool) int64 {
	lead := Widest(epsilon, o.narrowest <= uint64(epsilon)) + min(other.shift.Hi-o.shift.Lo, math.MaxInt64/2)
	if bounded && other.before < from-o.slack.Hi {
		lead = min(lead, o.slack.Hi-other.slack.Lo)
	}
	return max(min(lead, KeyRange), 0)
}

// Prepend makes it hold for some earlier events too.
func (o *LabelError) Prepend(earlier *LabelError) {
	bounds.Widen(&o.shift, earlier.shift.Lo, earlier.shift.Hi)
	bounds.Widen(&o.slack, earlier.slack.Lo, earlier.slack.Hi)
	o.before, o.narrowest = earlier.before, min(o.narrowest, earlier.narrowest)
}

// Append makes it hold for some later events too.
func (o *LabelError) Append(later *LabelError) {
	bounds.Widen(&o.shift, later.shift.Lo, later.shift.Hi)
	bounds.Widen(&o.slack, later.slack.Lo, later.slack.Hi)
	o.narrowest = min(o.narrowest, later.narrowest)
}

// QuickLeads is no less than LeadOver, both ways round. Where bounds give leads within epsilon, it looks no further.
func (o *LabelError) QuickLeads(other *LabelError, from, epsilon int64, bounded bool) (lead, otherLead int64) {
	lead, otherLead = o.slack.Hi-other.slack.Lo, other.slack.Hi-o.slack.Lo
	if bounded && uint64(lead) <= uint64(epsilon) && uint64(otherLead) <= uint64(epsilon) && other.before < from-o.slack.Hi && o.before < from-other.slack.Hi {
		return lead, otherLead
	}
	return o.LeadOver(other, from, epsilon, bounded), other.LeadOver(o, from, epsilon, bounded)
}

// Visit saves or restores it.
func (o *LabelError) Visit(c *serial.Codec) {
	bounds.Visit(c, &o.shift, event.Range{})
	bounds.Visit(c, &o.slack, event.Range{})
	serial.Ints(c, &o.before)
	serial.Ints(c, &o.narrowest)
}
