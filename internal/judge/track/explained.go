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

// gained returns how far a clock has gained on its times of arrival between two events, if both have one.
func gained(from, to At) (by int64, ok bool) {
	a, b := from.Clock().arrived, to.Clock().arrived
	return clampOffset(to.Point().Time-b) - clampOffset(from.Point().Time-a), a != 0 && b != 0
}

// movedAtLeast reports whether a bad clock has moved so far between two events, forward or back, if only arrivals can tell.
func movedAtLeast(from, to At, by int64) bool {
	moved, ok := gained(from, to)
	return !ok || from.Clock().Bounded() || to.Clock().Bounded() || by > 0 && moved >= by || by < 0 && moved <= by
}

// steppedBack reports whether a sender's clock has stepped since the receiver's event before e,
// and its steps since an event add up to so far back.
func steppedBack(sender, after, e At, by int64) bool {
	const mostRead = 1 << 16
	before, lately, sum := e.Prev(), false, int64(0)
	// Steps are not kept, but the last events of two frames show those between them.
	var end At
	for spare := mostRead; spare > 0 && before.OK() && (end.OK() || sender.Pos() > after.Pos() && (lately || sender.Label() >= before.Label())); spare-- {
		if !end.OK() && sender.Has(Stepped) {
			lately, end = true, sender.endOfFrame()
		}
		if sender = sender.Prev(); !sender.OK() {
			break
		}
		if end.OK() && sender.Clock().arrived != end.Clock().arrived {
			if steps, ok := gained(sender, end); ok {
				sum = clampOffset(sum + steps)
			}
			end = At{}
		}
	}
	return sum <= -by
}

// endOfFrame returns the last event that arrived with e, if that has a time of arrival.
func (e At) endOfFrame() At {
	for next := e.Next(); next.OK() && next.Clock().arrived != 0 && next.Clock().arrived == e.Clock().arrived; next = next.Next() {
		e = next
	}
	return e
}
