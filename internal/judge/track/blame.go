package track

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A count goes on without the members whose clocks are in doubt, so it asks which end of an early message that is.

// acquit notes the ends of which the message shows nothing beyond their clocks' own evidence.
func (d *Dispute) acquit(sent, received At) {
	s, r, epsilon := sent.Clock(), received.Clock(), received.Epsilon()
	// That one clock may be wrong does not show the other to be right, so only a certain error explains a lead.
	ahead := leastError(s, epsilon)
	if s.Lead().Outruns(r.Lead(), epsilon) {
		ahead = max(ahead, s.ShownAhead())
	}
	unexplained := bounds.Clamp(d.skew()-ahead) + bounds.Clamp(leastError(r, epsilon)+r.ShownAhead())
	if s.OnlyMeasured() && r.OnlyMeasured() {
		// Bounds hide that much with no message too.
		unexplained -= min(s.Spread.Width(), r.Spread.Width()) / 2
	}
	if unexplained <= epsilon && skew.Agree(s, r, epsilon) == skew.Skewed {
		d.acquitsSender, d.acquitsReceiver = true, true
		return
	}
	// An offset is only a claim, and may be what is wrong.
	placed := func(c *skew.Clock) bool { return c.Measured() && !c.Carried && bounds.Narrow(c.Spread, epsilon) }
	d.acquitsSender, d.acquitsReceiver = placed(s) && !placed(r), placed(r) && !placed(s)
}

// leastError returns how far ahead its bounds put a clock: at their middle if they are narrow, and else as near to right as they allow.
func leastError(c *skew.Clock, epsilon int64) int64 {
	switch {
	case !c.Sure():
		return 0
	case bounds.Narrow(c.Spread, epsilon):
		return c.Spread.Mid()
	}
	return bounds.Shortfall(event.Range{}, c.Spread)
}

func (d *Dispute) addsNothing() bool { return d.acquitsSender && d.acquitsReceiver }

// BlamesAt reports which of its two processes the message puts in doubt at a label. It is neither
// only while their clocks are skewed even without it, and so show by themselves which is to blame.
func (d Dispute) BlamesAt(label int64, receiver, sender *Track, epsilon int64) (blamesReceiver, blamesSender bool) {
	d.noteEnds(receiver)
	e, s := receiver.Ready(receiver.LastBy(label)), sender.Ready(sender.LastBy(label))
	skewed := e.OK() && s.OK() && skew.Agree(e.Clock(), s.Clock(), epsilon) == skew.Skewed
	if d.addsNothing() {
		return !skewed, !skewed
	}
	return !d.acquitsReceiver && !d.sender.steppedRight(s, e, backward, d.skew(), epsilon),
		!d.acquitsSender && (!skewed || !d.lagExplains(e, epsilon)) && !d.receiver.steppedRight(e, s, forward, d.skew(), epsilon)
}

// steppedRight reports whether one end's steps up to e have made up a message's whole lead, and its arrivals or the
// other's fine bounds say that it was the wrong one. Its own doubt lasts, since it may step back to where it was.
func (s *standing) steppedRight(e, other At, way, lead, epsilon int64) bool {
	if !s.noted || !e.OK() || !other.OK() || lead-way*e.stepsFrom(s.from) > epsilon {
		return false
	}
	now := standingAt(e)
	return other.fine() || now.timed && -way*e.stepsFrom(s.from)/2 < now.lead && now.lead <= epsilon
}

// lagExplains reports whether the receiver is known to be slow by the whole lead of a message or chain whose sending
// is not saved, at its event e and at the receipt.
func (d *Dispute) lagExplains(e At, epsilon int64) bool {
	lead, received := d.lead, d.receipt(e.Track())
	if d.suspected {
		// It stands for every receipt that lacks a relay.
		lead, received = max(lead, e.Track().unheardLead(d.Sent.Process, e.Pos()+2, epsilon)), cmp.Or(received, e)
	}
	return !d.sender.noted && received.OK() && lead+max(leastError(received.Clock(), epsilon), leastError(e.Clock(), epsilon)) <= epsilon
}
