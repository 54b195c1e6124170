package track

import "github.com/skewmon/skewmon/internal/model/event"

// Between skewed clocks nearly every message is early, and takes the place of the one before. Only a clock
// that moves, or is measured anew, can end such a dispute. So until then only the last message matters.

// LastRenewal returns the last receipt up to which a dispute that began with the event received keeps two clocks in doubt,
// and which then replaces it whatever came between. beside is the sender's last event by then. It also counts the events that it looked at.
func (d *Dispute) LastRenewal(received, beside At, epsilon int64) (last At, looked int) {
	sender := beside.Track()
	if d.relayed || d.received != received.Pos() || !staysSkewed(beside, received, epsilon) {
		return At{}, 0
	}
	if sent := sender.named(d.Sent); !sent.OK() || sent.Clock() != beside.Clock() {
		return At{}, 0
	}
	last, senderEnd := received.lastOnClock(), beside.lastOnClock()
	looked = last.Index - received.Index + senderEnd.Index - beside.Index
	for ; last.Index > received.Index; last.Index-- {
		if last.Label() < senderEnd.Label() && last.Has(Early) && last.renews(senderEnd, epsilon) {
			return last, looked
		}
	}
	return At{}, looked
}

// staysSkewed reports whether no answer can end the doubt about an early message between the clocks of
// two events, and none can be early the other way. See Dispute.lasts.
func staysSkewed(sender, receiver At, epsilon int64) bool {
	a, b := sender.Clock(), receiver.Clock()
	r, measured := measuredBetween(sender, receiver, epsilon)
	if !measured || a.n != a.measured || b.n != b.measured || a.Astray || b.Astray || r.Lo < -epsilon || r.Hi <= epsilon {
		return false
	}
	if narrow(r, epsilon) {
		return Agree(a, b, epsilon) == Skewed
	}
	return r.Width()/tellingLeads <= epsilon
}

// lastOnClock returns the last ready event up to which all from e on have its clock, and are odd only by their messages. That may be e.
func (e At) lastOnClock() At {
	const odd = Odd &^ (Early | Dragged)
	points := e.Chunk.Points[:e.Chunk.Ready()]
	for i := e.Index; i < len(points) && points[i].clock == e.Point().clock && points[i].Flags&odd == 0; i++ {
		e.Index = i
	}
	return e
}

// renews reports whether e has an early message, sent by a given event, that is newer than all which its process had heard of the sender.
func (e At) renews(by At, epsilon int64) (renews bool) {
	heard := e.Chunk.Points[e.Index-1].HLC
	e.EarlyStampsOf(by.Track(), epsilon, func(s event.Stamp) {
		renews = renews || !s.HLC.Less(heard) && s.Incarnation == by.Chunk.incarnation && s.Seq <= by.Seq()
	})
	return renews
}

// Steady reports whether it comes to the same if After is not given the later events that have the clocks of these two, but for the last.
func (s *Shown) Steady(x, y At, epsilon int64) bool {
	next := s.After(x, y, epsilon)
	if s == nil || next == nil {
		return s == next
	}
	r, _ := between(x.Clock(), y.Clock(), epsilon)
	return s.replacedBy(r, epsilon) || next == s && s.moves[0].rests(x, epsilon) && s.moves[1].rests(y, epsilon)
}

func (m *moves) rests(e At, epsilon int64) bool {
	return shift(m.place, movesFrom(e, epsilon).place) == 0
}
