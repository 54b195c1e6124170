package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// MeasuredOn returns the reference on which all the clocks were first measured, or 0.
func (o *Outline) MeasuredOn() uint64 {
	if o.shared {
		return o.ref
	}
	return trueTime
}

// Append makes it hold for some later events too.
func (o *LabelError) Append(later *LabelError) {
	widen(&o.shift, later.shift.Lo, later.shift.Hi)
	widen(&o.slack, later.slack.Lo, later.slack.Hi)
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
	visitRange(c, &o.shift, event.Range{})
	visitRange(c, &o.slack, event.Range{})
	serial.Ints(c, &o.before)
	serial.Ints(c, &o.narrowest)
}
