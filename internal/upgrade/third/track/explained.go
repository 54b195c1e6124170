package track

import "github.com/skewmon/skewmon/internal/model/event"

// An early message needs no doubt of its own if other evidence keeps its clocks in doubt for as long as they are skewed.
// Arrivals do not: their doubt also ends if frames become later, or if they excuse a clock where it stands.

// explained reports whether something else shows which clock was wrong, or that the stamp was.
func (d *Dispute) explained(sent, received At, epsilon int64) bool {
	return sent.OK() && received.OK() && (sent.Has(Bad) || KnownSkewed(sent, received, epsilon) ||
		contradicts(event.Reading{Time: d.Sent.Time, HLC: d.Sent.HLC}, sent))
}

// KnownSkewed reports whether more than the sender's arrivals show that the clocks of a message's two ends were skewed,
// and their bounds allow for half of its lead, and for all but epsilon of it.
func KnownSkewed(sent, received At, epsilon int64) bool {
	return accountsFor(sent, received, leadOf(sent, received), epsilon)
}

func accountsFor(sent, received At, lead, epsilon int64) bool {
	a := *sent.Clock()
	a.lead.shown = 0
	if Agree(&a, received.Clock(), epsilon) != Skewed || excusable(sent, received, lead) {
		return false
	}
	r, shared := between(&a, received.Clock(), epsilon)
	return shared || r.Hi >= max(lead/2, lead-epsilon) || sent.Has(Bad) || received.Has(Bad)
}

// onlyLeadShows reports whether nothing but the sender's arrivals shows that.
func onlyLeadShows(sent, received At, epsilon int64) bool {
	return !sent.Has(Bad) && sent.Clock().Lead().outruns(received.Clock().Lead(), epsilon) && !KnownSkewed(sent, received, epsilon)
}

// mustMove reports whether e's clock counts as bad, and will until it has moved about so far, forward or back.
// It will if arrivals show it to have leapt, or if it has stepped and there are no arrivals to excuse that.
func mustMove(e At, by int64) bool {
	switch clock := e.Clock(); {
	case !e.Has(Bad) || steppedShort(e, by):
		return false
	case clock.arrived != 0:
		return e.leapt() && by < -leastLeap(0)/4
	default:
		return !clock.Measured() && reaches(-e.steps(), by)
	}
}

func (e At) leapt() bool {
	return e.Clock().arrived != 0 && e.Point().Time-e.Clock().arrived > leastLeap(e.Epsilon())
}

// reaches reports whether a move goes as far as another, the same way.
func reaches(move, by int64) bool { return abs(move) >= abs(by) && (move > 0) == (by > 0) }

// excusable reports whether an end of a message with the given lead counts as bad, and that doubt may end before their skew does.
func excusable(sent, received At, lead int64) bool {
	short := steppedShort(sent, -lead/2) || steppedShort(received, lead/2)
	if !short && !sent.Has(Bad) && !received.Has(Bad) || mustMove(sent, -lead/2) || mustMove(received, lead/2) {
		return false
	}
	epsilon := received.Epsilon()
	r, measured := measuredBetween(sent, received, epsilon)
	return !bothMeasured(sent, received) || measured && !narrow(r, epsilon) && (short || !beyond(r, epsilon))
}

func leadOf(sent, received At) int64 { return sent.Point().Time - received.Point().Time }

// noteEnds keeps what the message's two events say of their clocks, while they are kept.
func (d *Dispute) noteEnds(sent, received At, epsilon int64) {
	d.badReceiver.note(received, &d.badSender, d.lead/2)
	d.badSender.note(sent, &d.badReceiver, -d.lead/2)
	if d.badReceiver.note(received, &d.badSender, d.lead/2); sent.OK() && received.OK() {
		if !d.noted || d.notedAt != sent.Pos() {
			d.notedAt, d.steps = sent.Pos(), sent.steps()
		}
		d.noted, d.shown = true, 0
		d.then, d.compares = measuredBetween(sent, received, epsilon)
		if onlyLeadShows(sent, received, epsilon) {
			d.shown = sent.Clock().Lead().Shown()
		}
	}
}

// noteFeuds does so for the predicates that are yet to be.
func (t *Track) noteFeuds() {
	for i := range t.feuds {
		for _, d := range []*Dispute{&t.feuds[i].newest, &t.feuds[i].last} {
			if !d.noted && !d.inherited && d.received >= t.floor {
				d.noteEnds(t.store.saved(d.Sent), d.receipt(t), t.At(d.received).Epsilon())
			}
		}
	}
}

// needless reports whether a chain adds nothing to the doubt of its ends.
func (d *Dispute) needless(sent, received At, epsilon int64) bool {
	return d.explained(sent, received, epsilon) && !excusable(sent, received, d.lead)
}
