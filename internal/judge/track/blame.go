package track

import (
	"cmp"
	"iter"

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

// AddsNothing reports whether the two clocks showed by themselves what the message does.
func (d *Dispute) AddsNothing() bool { return d.acquitsSender && d.acquitsReceiver }

// BlamesAt reports which of its two processes the message puts in doubt at a label. It is neither
// only while their clocks are skewed even without it, and so show by themselves which is to blame. group yields the members.
func (d Dispute) BlamesAt(label int64, receiver, sender *Track, group iter.Seq[*Track], epsilon int64) (blamesReceiver, blamesSender bool) {
	d.noteEnds(receiver)
	e, s := receiver.Ready(receiver.LastBy(label)), sender.Ready(sender.LastBy(label))
	skewed := e.OK() && s.OK() && skew.Agree(e.Clock(), s.Clock(), epsilon) == skew.Skewed
	if d.AddsNothing() {
		return !skewed, !skewed
	}
	// An end that has stepped right is still in doubt itself, since it may step back to where it was.
	steppedRight := func(end, other *standing, now, beside At, way int64) bool {
		if !end.noted || !now.OK() || !beside.OK() || d.skew()-way*now.stepsFrom(end.from) > epsilon {
			return false
		}
		wasOut := func(third At) bool {
			place := standingAt(third).at.Mid()
			return d.skew()+end.furthest(place, way)-end.hiddenWith(other) <= epsilon || other.measured && other.furthest(place, way) <= epsilon
		}
		return beside.fine() || end.arrivesRight(now, way, epsilon) || end.measured && thirdClocksAgree(group, label, receiver, sender, wasOut)
	}
	return !d.acquitsReceiver && !steppedRight(&d.sender, &d.receiver, s, e, backward),
		!d.acquitsSender && (!skewed || !d.lagExplains(e, epsilon)) && !steppedRight(&d.receiver, &d.sender, e, s, forward)
}

// arrivesRight reports whether e's arrival says that the clock's steps have set it right.
func (s *standing) arrivesRight(e At, way, epsilon int64) bool {
	now := standingAt(e)
	return now.timed && -way*e.stepsFrom(s.from)/2 < now.lead && now.lead <= epsilon
}

// furthest returns how far one way from a place a measured clock can have been.
func (s *standing) furthest(place, way int64) int64 {
	at := bounds.Moved(s.at, -place)
	return max(way*at.Lo, way*at.Hi)
}

// hiddenWith returns the skew that a measured clock's bounds and another's hide with no message too.
func (s *standing) hiddenWith(other *standing) int64 {
	if !other.measured {
		return 0
	}
	return min(s.at.Width(), other.at.Width()) / 2
}

// thirdClocksAgree reports whether a test holds for a group's good clocks at a label, but for a message's two ends. They stand in
// for the cluster's time, which may be off. Only a few are asked, since a dispute can stay open for every event to come.
func thirdClocksAgree(group iter.Seq[*Track], label int64, receiver, sender *Track, test func(At) bool) (agree bool) {
	left := 8
	for t := range group {
		if e := t.Ready(t.LastBy(label)); t != receiver && t != sender && e.OK() && !standingAt(e).bad {
			if agree = test(e); !agree {
				break
			}
		}
		if left--; left == 0 {
			break
		}
	}
	return agree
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
