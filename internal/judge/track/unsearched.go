package track

import (
	"math/bits"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// passedOver lists a process's receipts with HLCs ahead of their readings whose chains its summary has not followed to the end.
// A predicate follows them while they are kept. Once they have expired, nothing can show that none was early.
// A later rule may have any epsilon, so leads of each order of magnitude are kept apart.
type passedOver []unsearched

// unsearched spans some of those receipts.
type unsearched struct {
	// lead is the most by which one may have been, or 0 if there are none.
	lead int64
	// from and to are the labels of the first and last, and first and last their positions.
	from, to    int64
	first, last uint64
	// inherited says that some were not copied to this store.
	inherited bool
	// untraced says that a predicate could not follow one either, since its relay was not copied.
	untraced bool
}

// passOver notes that chains to the events from one to another, with the given lead at most, were not followed.
func (t *Track) passOver(first, last At, lead int64) {
	t.passedOver.add(spanOf(first, last, lead), first.Epsilon())
}

// lacksCopy notes that a chain to e came through events that were not copied.
func (t *Track) lacksCopy(e At) {
	u := spanOf(e, e, e.Drag())
	u.untraced = true
	t.passedOver.add(u, e.Epsilon())
}

func spanOf(first, last At, lead int64) unsearched {
	return unsearched{lead: lead, from: first.Label(), to: last.Label(), first: first.Pos(), last: last.Pos()}
}

// add joins no leads from either side of the epsilon in force.
func (p *passedOver) add(u unsearched, epsilon int64) {
	if u.lead <= 0 {
		return
	}
	for i := range *p {
		o, first := &(*p)[i], &(*p)[0]
		if bits.Len64(uint64(o.lead)) != bits.Len64(uint64(u.lead)) || (o.lead > epsilon) != (u.lead > epsilon) || o.untraced != u.untraced {
			continue
		}
		o.include(&u)
		if i > 0 {
			// The next frame is likely to have the same lead.
			*o, *first = *first, *o
		}
		return
	}
	*p = append(*p, u)
}

// beyond spans those at which a chain may have been over epsilon early.
func (p passedOver) beyond(epsilon int64) (u unsearched) {
	for _, o := range p {
		if o.lead > epsilon {
			u.include(&o)
		}
	}
	return u
}

func (u *unsearched) include(o *unsearched) {
	if u.lead == 0 {
		*u = *o
		return
	}
	u.lead, u.from, u.to = max(u.lead, o.lead), min(u.from, o.from), max(u.to, o.to)
	u.first, u.last = min(u.first, o.first), max(u.last, o.last)
	u.inherited, u.untraced = u.inherited || o.inherited, u.untraced || o.untraced
}

// Unsearched reports whether the summary lacks the chains to some receipt before a label, which may break epsilon.
func (t *Track) Unsearched(before, epsilon int64) bool {
	u := t.passedOver.beyond(epsilon)
	return u.lead > 0 && (u.from < before || u.untraced)
}

// Unexaminable reports whether some of those receipts are gone.
func (t *Track) Unexaminable(before, epsilon int64) bool {
	u := t.passedOver.beyond(epsilon)
	return t.Unsearched(before, epsilon) && u.gone(t)
}

func (u *unsearched) gone(t *Track) bool { return u.inherited || u.first < t.floor }

// ExaminableFrom returns the label from which a rule that is dated at another can follow chains: after receipts that have already expired unsearched.
func (s *Store) ExaminableFrom(label int64) int64 {
	for _, t := range s.byID {
		for _, u := range t.passedOver {
			if u.first < t.floor {
				label = max(label, u.from+1)
			}
		}
	}
	return label
}

// Unexamined returns the dispute that a chain from beside's process to e's would be, if it had ended before
// a label among events that nothing searched, and that are gone. It returns none if there can be no such chain.
func Unexamined(e, beside At, before, epsilon int64) Dispute {
	if !e.OK() || !beside.OK() || !e.Track().Unsearched(before, epsilon) || Confirms(e, beside, epsilon) {
		return Dispute{}
	}
	t, sender := e.Track(), beside.Track()
	u, oldest := t.passedOver.beyond(epsilon), sender.At(sender.floor)
	whole := sender.floor == 0 && oldest.Seq() == 1
	if !t.Unexaminable(before, epsilon) && (whole || oldest.Label() < u.from) {
		return Dispute{}
	}
	return u.dispute(sender, min(u.to, max(t.At(t.floor).Label(), oldest.Label())), min(u.last, t.floor), epsilon)
}

// Unsearched reports whether e is a receipt before a label whose chains the summary may lack.
func (e At) Unsearched(before, epsilon int64) bool {
	u := e.Track().passedOver.beyond(epsilon)
	return u.lead > 0 && (e.Label() < before || u.untraced) && u.first <= e.Pos() && e.Pos() <= u.last
}

// Untraceable is Unexamined for one such receipt that is kept, but whose relay's events are gone.
func Untraceable(e, beside At, epsilon int64) Dispute {
	if !beside.OK() || Confirms(e, beside, epsilon) {
		return Dispute{}
	}
	return e.Track().passedOver.beyond(epsilon).dispute(beside.Track(), e.Label(), e.Pos(), epsilon)
}

// dispute returns that of a chain from a sender which had ended by a label, and by a position of the receiver.
func (u unsearched) dispute(sender *Track, label int64, pos uint64, epsilon int64) Dispute {
	// Arrivals show a greater lead of the origin's own clock.
	latest := label + min(u.lead, farAhead)
	sent := sender.originBy(latest)
	if sent.OK() && sent.Pos() == 0 && sent.Seq() == 1 && sent.Label() > latest || !sent.OK() || sent.Point().HLC.IsZero() {
		return Dispute{}
	}
	// Its lead is unknown, so measurements must rule out all that is over epsilon.
	return Dispute{Sent: sent.stamp(), received: pos, lead: 2 * (epsilon + 1), relayed: true, inherited: true}
}

func (p *passedOver) visit(c *serial.Codec) {
	serial.Slice(c, (*[]unsearched)(p), func(u *unsearched) {
		serial.Ints(c, &u.lead, &u.from, &u.to)
		serial.Ints(c, &u.first, &u.last)
		c.Bools(&u.inherited, &u.untraced)
	})
}
