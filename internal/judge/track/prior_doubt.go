package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// DoubtBefore returns what an export that begins with e would lack of the evidence against its clock, or nil.
func (e At) DoubtBefore() *event.Doubt {
	t, epsilon := e.Track(), e.Epsilon()
	var doubt event.Doubt
	before := e.Prev()
	if !before.OK() {
		before = e
	}
	if e.Pos() > 0 {
		doubt = before.Clock().Doubt(e.Clock(), epsilon)
	}
	if e.Pos() > 0 && before.Clock().Astray {
		// Steps that were excused are in the sum too, and must not cancel those that stand.
		if doubt.Stepped = e.stepsFrom(0) - e.stepsFrom(e.Pos()); bounds.Abs(doubt.Stepped) <= epsilon {
			doubt.Stepped = -2 * epsilon
		}
	}
	t.Disputes(e.Pos(), epsilon, func(d Dispute) {
		if d = d.handedOn(epsilon); d.lead > 0 {
			doubt.Early = append(doubt.Early, event.EarlyMessage{
				Process: d.Sent.Process, Incarnation: d.Sent.Incarnation, Seq: d.Sent.Seq, Time: d.Sent.Time, By: d.lead, Relayed: d.relayed,
				Hops: d.route.hops, SparesSender: d.acquitsSender, SparesReceiver: d.acquitsReceiver,
			})
		}
	})
	if e.Seq() > 1 && e.Pos() > 0 {
		var offset event.Range
		offset, doubt.HasOffset = e.Clock().Reported()
		doubt.OffsetLo, doubt.OffsetHi = offset.Lo, offset.Hi
	}
	for _, u := range t.passedOver {
		// A restart ends the doubt.
		if u.lead > epsilon && u.first < e.Pos() && u.last+e.Seq() > e.Pos() {
			doubt.Dragged = max(doubt.Dragged, u.lead)
		}
	}
	if !doubt.OfClock() && doubt.Early == nil && !doubt.HasOffset && doubt.Dragged == 0 {
		return nil
	}
	return &doubt
}

// JoiningIn returns the Offer.Foreign of a stream that begins in such a doubt.
func JoiningIn(doubt *event.Doubt) []byte {
	var b handoff
	if doubt.OfClock() {
		w := writer{head: head{blind: true}}
		w.Suspect(doubt)
		b.memo = string(w.memoFor(&Chunk{}, 0))
	}
	for _, m := range doubt.Early {
		sent := event.Stamp{Stream: event.Stream{Process: m.Process, Incarnation: m.Incarnation}, Seq: m.Seq, Time: m.Time, Full: true}
		b.disputes = append(b.disputes, Dispute{
			Sent: sent, lead: bounds.Clamp(m.By), relayed: m.Relayed, route: Route{hops: m.Hops},
			acquitsSender: m.SparesSender, acquitsReceiver: m.SparesReceiver,
		})
	}
	c := serial.Writer(handoffVersion, nil)
	b.visit(c)
	return c.Bytes()
}
