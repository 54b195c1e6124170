package track

import "github.com/skewmon/skewmon/internal/model/event"

// An early message needs no doubt of its own if other evidence keeps its clocks in doubt for as long as they are skewed.
// Arrivals do not: their doubt also ends if frames become later, or if they excuse a clock where it stands.

// explained reports whether something else shows which clock was wrong, or that the stamp was.
func (d *Dispute) explained(sent, received At, epsilon int64) bool {
	return sent.OK() && received.OK() && (sent.Has(Bad) || KnownSkewed(sent, received, epsilon) ||
		contradicts(event.Reading{Time: d.Sent.Time, HLC: d.Sent.HLC}, sent))
}

// KnownSkewed reports whether more than the sender's arrivals show that the clocks of a message's two ends were skewed.
func KnownSkewed(sent, received At, epsilon int64) bool {
	return Agree(sent.Clock(), received.Clock(), epsilon) == Skewed && !onlyLeadShows(sent, received, epsilon)
}

// onlyLeadShows reports whether nothing but the sender's arrivals shows that.
func onlyLeadShows(sent, received At, epsilon int64) bool {
	if sent.Has(Bad) || !sent.Clock().Lead().outruns(received.Clock().Lead(), epsilon) {
		return false
	}
	a := *sent.Clock()
	a.lead.shown = 0
	return Agree(&a, received.Clock(), epsilon) != Skewed
}

// badEnd is an end of a disputed message whose clock counted as bad. It outlasts that event.
type badEnd struct {
	bad bool
	// timed says that only arrivals can tell whether the clock moves, and lead is its reading less its arrival.
	timed bool
	lead  int64
}

// note takes in the event, while that is kept.
func (b *badEnd) note(e At) {
	switch {
	case !e.OK():
	case e.Has(Bad):
		*b = badEnd{true, excusable(e), clampOffset(e.Point().Time - e.Clock().arrived)}
	default:
		*b = badEnd{}
	}
}

// moved reports whether the clock was bad and, as far as only arrivals can tell, has moved so far by an event, forward or back.
func (b *badEnd) moved(e At, by int64) bool {
	if !b.timed || e.Clock().Bounded() || e.Clock().arrived == 0 {
		return b.bad
	}
	gained := clampOffset(e.Point().Time-e.Clock().arrived) - b.lead
	return by > 0 && gained >= by || by < 0 && gained <= by
}

// excusable reports whether e's clock counts as bad, and arrivals may excuse it where it stands.
// They do not excuse one that they show to have leapt.
func excusable(e At) bool {
	clock := e.Clock()
	return e.Has(Bad) && !clock.Bounded() && clock.arrived != 0 && e.Point().Time-clock.arrived <= leastLeap(e.Epsilon())
}

// noteEnds keeps what the message's two events say of their clocks, while they are kept.
func (d *Dispute) noteEnds(sent, received At, epsilon int64) {
	d.badSender.note(sent)
	if d.badReceiver.note(received); sent.OK() && received.OK() {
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
	return d.explained(sent, received, epsilon) && !excusable(sent) && !excusable(received)
}
