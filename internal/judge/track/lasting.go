package track

import "github.com/skewmon/skewmon/internal/model/event"

// A message that is not early may only have been slow. Between clocks that nothing measures it is the best evidence
// there is. Between measured ones it ends a dispute only if their bounds show that a clock has moved.

// A range that is wider than tellingLeads times a message's lead varies by more than that lead.
const tellingLeads = 8

// lasts reports whether coarse bounds on the receiver's event e and the sender's last still allow skew, and have
// not fallen by half of the message's lead. Where they are centred says little, since a path may be lopsided.
func (d *Dispute) lasts(e, sender At, epsilon int64) bool {
	if d.suspected || !bothMeasured(sender, e) {
		return false
	}
	now, current := measuredBetween(sender, e, epsilon)
	if !current || narrow(now, epsilon) || now.Hi <= epsilon {
		return !current
	}
	sent := e.Track().store.saved(d.Sent)
	if contradicts(event.Reading{Time: d.Sent.Time, HLC: d.Sent.HLC}, sent) {
		return false
	}
	then, compares := d.then, d.compares
	if received := d.receipt(e.Track()); sent.OK() && received.OK() {
		then, compares = measuredBetween(sent, received, epsilon)
	}
	if compares && fall(then, now) >= d.lead/2 {
		return false
	}
	// If those of its time were never seen, were held up, contradict it or are too wide to show a fall, the lead stands in for them.
	tells := compares && then.Hi >= d.lead && asGood(then.Width(), now.Width(), epsilon) && then.Width()/tellingLeads <= d.lead
	return tells || now.Mid() > d.lead/2
}

// fall returns how far both ends of a range have fallen. A frame that was held up moves only one that way.
func fall(from, to event.Range) int64 { return min(from.Lo-to.Lo, from.Hi-to.Hi) }

// measuredBetween returns the range for one event's clock less another's, if both were measured at the time.
func measuredBetween(a, b At, epsilon int64) (r event.Range, measured bool) {
	if !bothMeasured(a, b) || a.Clock().Carried || b.Clock().Carried {
		return r, false
	}
	r, _ = between(a.Clock(), b.Clock(), epsilon)
	return r, true
}

func bothMeasured(a, b At) bool {
	return a.OK() && b.OK() && a.Clock().Measured() && b.Clock().Measured()
}

// NoteAnswer keeps an answer that the receiver's event e has, so that the dispute ends as soon as bounds agree.
func (d *Dispute) NoteAnswer(e At, epsilon int64) {
	if !d.relayed && d.ends == 0 && d.answeredBy(e, epsilon) {
		d.ends = e.Pos()
	}
}

// outlasting returns what is left of an answered feud before a position of its receiver.
func (t *Track) outlasting(f *feud, pos uint64, epsilon int64) (d Dispute) {
	sender := t.store.byName[f.last.Sent.Process]
	if !f.measured || sender == nil || sender.count == 0 || f.last.lead <= epsilon {
		return d
	}
	e := t.At(max(pos, t.floor+1) - 1)
	if !e.OK() {
		return d
	}
	d, beside := f.last, sender.At(sender.LastBy(e.Label()))
	if d.ends = max(f.answered, 1); !d.lasts(e, beside, epsilon) || d.SettledBy(e, beside, epsilon) {
		return Dispute{}
	}
	return d
}
