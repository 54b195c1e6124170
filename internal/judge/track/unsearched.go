package track

import (
	"github.com/skewmon/skewmon/internal/base/serial"
)

// unsearched spans a process's receipts with dragged HLCs whose chains its summary has not followed to the end.
// A predicate follows them while they are kept. Once they have expired, nothing can show that none was early.
type unsearched struct {
	// lead is the most by which one may have been, or 0 if there are none.
	lead int64
	// from and to are the labels of the first and last, and first and last their positions.
	from, to    int64
	first, last uint64
	// inherited says that some were not copied to this store.
	inherited bool
}

// passOver notes that chains to the events from one to another, with the given lead at most, were not followed.
func (u *unsearched) passOver(first, last At, lead int64) {
	u.include(unsearched{lead: lead, from: first.Label(), to: last.Label(), first: first.Pos(), last: last.Pos()})
}

func (u *unsearched) include(o unsearched) {
	if u.lead == 0 {
		*u = o
	} else if o.lead != 0 {
		*u = unsearched{max(u.lead, o.lead), min(u.from, o.from), max(u.to, o.to), min(u.first, o.first), max(u.last, o.last), u.inherited || o.inherited}
	}
}

// Unsearched reports whether the summary lacks the chains to some receipt before a label.
func (t *Track) Unsearched(before int64) bool {
	return t.unsearched.lead > 0 && t.unsearched.from < before
}

// Unexaminable reports whether some of those receipts are gone.
func (t *Track) Unexaminable(before int64) bool {
	return t.Unsearched(before) && (t.unsearched.inherited || t.unsearched.first < t.floor)
}

// Unexamined returns the dispute that a chain from beside's process to e's would be, if it had ended before
// a label among events that nothing searched, and that are gone. It returns none if there can be no such chain.
func Unexamined(e, beside At, before, epsilon int64) Dispute {
	if !e.OK() || !beside.OK() || !e.Track().Unsearched(before) || Confirms(e, beside, epsilon) {
		return Dispute{}
	}
	t, sender := e.Track(), beside.Track()
	u, oldest := &t.unsearched, sender.At(sender.floor)
	whole := sender.floor == 0 && oldest.Seq() == 1
	if !t.Unexaminable(before) && (whole || oldest.Label() < u.from) {
		return Dispute{}
	}
	return u.dispute(sender, min(u.to, max(t.At(t.floor).Label(), oldest.Label())), min(u.last, t.floor), epsilon)
}

// Unsearched reports whether e is a receipt before a label whose chains the summary may lack.
func (e At) Unsearched(before int64) bool {
	u := &e.Track().unsearched
	return u.lead > 0 && e.Label() < before && u.first <= e.Pos() && e.Pos() <= u.last
}

// Untraceable is Unexamined for one such receipt that is kept, but whose relay's events are gone.
func Untraceable(e, beside At, epsilon int64) Dispute {
	if !beside.OK() || Confirms(e, beside, epsilon) {
		return Dispute{}
	}
	return e.Track().unsearched.dispute(beside.Track(), e.Label(), e.Pos(), epsilon)
}

// dispute returns that of a chain from a sender which had ended by a label, and by a position of the receiver.
func (u *unsearched) dispute(sender *Track, label int64, pos uint64, epsilon int64) Dispute {
	// Arrivals show a greater lead of the origin's own clock.
	latest := label + min(u.lead, farAhead)
	sent := sender.At(sender.LastBy(latest))
	if sent.OK() && sent.Pos() == 0 && sent.Seq() == 1 && sent.Label() > latest || !sent.OK() || sent.Point().HLC.IsZero() {
		return Dispute{}
	}
	// Its lead is unknown, so measurements must rule out all that is over epsilon.
	return Dispute{Sent: sent.stamp(), received: pos, lead: 2 * (epsilon + 1), relayed: true, inherited: true}
}

func (u *unsearched) visit(c *serial.Codec) {
	if serial.Ints(c, &u.lead); u.lead != 0 {
		serial.Ints(c, &u.from, &u.to)
		serial.Ints(c, &u.first, &u.last)
		c.Bools(&u.inherited)
	}
}
