package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/sieve"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// ear follows the messages that a member has received early from the others. What ends such
// a dispute depends on the sender too, so unlike other doubts it cannot be summed up on arrival.
type ear struct {
	// next is the position of the first event that it has not taken in, if begun.
	// It began at label since, and begins again when the members change.
	next     uint64
	since    int64
	begun    bool
	disputes []track.Dispute
	// combed is the position before which no more early chains end.
	combed uint64
	inquiry
	// followed says that it has begun to look back, which it last did to the end for the members of label known.
	followed, knows bool
	known           int64
}

// listen records the doubt that disputes cast on the time before label known. It
// returns how far it came in this turn, and the relay that stopped it there, if one did.
func (w *wide) listen(h *worker, known int64) (_ int64, wait *relayWait) {
	y, dragged := hearing{worker: h, epsilon: w.rule.epsilon, followed: w.rule.followed}, false
	for _, m := range w.members {
		if a := &m.ear; a.since != w.mute {
			*a = ear{since: w.mute, inquiry: inquiry{missing: a.missing}, knows: a.knows && a.review == nil, known: a.known}
		}
		if !m.ear.begun && m.track.Undisputed() && !m.track.Dragged(y.epsilon) && !m.track.Unsearched(y.followed, y.epsilon) {
			m.ear.begun, m.ear.followed, m.ear.knows, m.ear.known = true, true, true, w.mute
		}
		if !dragged {
			_, dragged = m.track.NextDragged(m.ear.next, y.epsilon)
		}
	}
	if dragged {
		if known = w.boundedTo(h, known); len(w.members) > fewGuests {
			known = w.comb(h, known)
		}
	}
	for _, m := range w.members {
		if _, heeds := m.nextToHeed(); m.ear.begun && !heeds && m.ear.idle() {
			m.ear.next = max(m.ear.next, m.absorbed)
			continue
		}
		if y.disputes, y.wait = m.ear.disputes, nil; y.senders == nil {
			y.senders = w.senders()
		}
		reached := min(known, w.moment)
		if m.lookBack(&y) {
			reached = m.listen(&y, known)
		}
		if m.ear.disputes = y.disputes; reached < known {
			known, wait = reached, y.wait
		}
	}
	w.followConvictions(h, known)
	return known, wait
}

// boundedTo returns the label up to which the members' bounds are known for all events that may begin a chain
// to a receipt. Such an event may be labelled after the receipt. If that is before a limit, it makes the
// predicate wait for the member that sets it.
func (w *wide) boundedTo(h *worker, to int64) int64 {
	for _, m := range w.members {
		if w.measuring && !h.finished && !m.left() && !m.passed && !h.ended(m.track) && m.label-w.rule.epsilon < to {
			to, w.waits[0] = m.label-w.rule.epsilon, m.track
		}
	}
	return to
}

// comb rules out what chains it can to the receipts before label known, and to each member's
// next event. It returns the label up to which the rest are left to the members' own searches.
func (w *wide) comb(h *worker, known int64) int64 {
	const eventsPerWork = 16
	c, passed := combing{epsilon: w.rule.epsilon, ahead: unknownLead}, 0
	past := func(e track.At) bool { return !e.OK() || e.Label() >= known }
	c.next = func(i int, pos uint64) (e track.At) {
		m := w.members[i]
		if m.ear.combed = pos; pos <= m.ear.next || !past(m.track.At(pos-1)) {
			e, m.ear.combed = nextReceipt(m.track, pos, c.epsilon, past, m.mayEndChain)
		}
		passed += int(m.ear.combed - pos)
		return e
	}
	c.snags = func(_ int, e track.At, s track.Snag) bool {
		x := s.Origin
		return !x.OK() || slices.ContainsFunc(w.members, func(m *member) bool { return m.track == x.Track() }) &&
			!track.KnownSkewed(x, e, c.epsilon)
	}
	for i, m := range w.members {
		if !m.ear.followed {
			m.ear.next = m.track.Seek(0, w.mute)
		}
		c.add(i, max(m.ear.combed, m.ear.next))
	}
	if slack := w.clocks.Slack(w.moment, forever); slack < w.rule.reach() && !w.reported {
		c.ahead = w.clocks.MostAhead(w.moment, forever) + slack + w.rule.labelError()
	}
	// The search for witnesses must get its turns too.
	if w.combedTo(c.teeth, known) <= w.moment+longestFold {
		h.work += c.run(&h.comb, h.share*walkSteps) / walkSteps
	}
	h.work, w.combsAt = h.work+passed/eventsPerWork, w.combedTo(c.teeth, forever)-longestFold
	return w.combedTo(c.teeth, known)
}

// combedTo returns the label up to which no doubt can begin with the receipts that are left, at most a limit.
func (w *wide) combedTo(left teeth, limit int64) int64 {
	for _, t := range left {
		limit = min(limit, w.members[t.member].labelAt(max(t.Pos(), 1)-1))
	}
	return limit
}

// senders lists the members.
func (w *wide) senders() []sender {
	if len(w.heard) != len(w.members) {
		w.heard = make([]sender, len(w.members))
	}
	for i, m := range w.members {
		if w.heard[i].track != m.track {
			w.heard[i] = sender{track: m.track, next: m.hint}
		}
	}
	return w.heard
}

// nextToHeed returns the position of the first event from the ear's next on that may bear on a dispute.
func (m *member) nextToHeed() (pos uint64, ok bool) {
	if len(m.ear.disputes) > 0 || !m.track.Calm(m.ear.next) {
		return m.ear.next, true
	}
	return m.track.NextDragged(m.ear.next, m.wide.rule.epsilon)
}

// lookBack takes up what the member's earlier events have left, and reports whether it may go on.
func (m *member) lookBack(y *hearing) bool {
	w, t, a := m.wide, m.track, &m.ear
	if !a.followed {
		a.next = t.Seek(0, w.mute)
		if y.wait = y.awaitUnheard(t, a.next, y.epsilon); y.wait != nil {
			return false
		}
		var strangers []lead
		if t.At(a.next-1).OK() || t.Unexaminable(y.followed, y.epsilon) {
			for _, other := range w.members {
				if other != m && (!a.knows || other.optional && other.since > a.known) {
					strangers = append(strangers, lead{process: other.track.Name})
				}
			}
		}
		a.followed = true
		y.lookBack(&a.inquiry, t, a.next, strangers)
	}
	if y.reopen(&a.inquiry, t); !y.catchUp(&a.inquiry, t, a.next) {
		return false
	}
	if prev := t.At(a.next - 1); !a.begun && !t.Undisputed() {
		t.Disputes(a.next, y.epsilon, func(d track.Dispute) {
			if !d.Relayed() {
				y.add(d)
			}
		})
		if y.suspect(prev); prev.OK() {
			y.hear(prev)
		}
	}
	a.begun, a.knows, a.known = true, true, w.mute
	return true
}

func (m *member) listen(y *hearing, known int64) int64 {
	w, t, a := m.wide, m.track, &m.ear
	const leastPart = 256
	var early []track.Dispute
	for began, part := y.work, max(y.share/len(w.members), leastPart); ; y.work++ {
		a.disputes = y.disputes
		next, heeds := m.nextToHeed()
		if !heeds {
			a.next, a.chainSearch = max(a.next, m.absorbed), nil
			return known
		}
		a.next = max(min(next, max(a.next, m.absorbed)), t.Oldest())
		if len(y.disputes) == 0 && t.Calm(a.next) {
			m.passHarmless(y, known)
		}
		from, e := m.labelAt(max(a.next, 1)-1), t.Ready(a.next)
		if from > w.moment && y.work-began > part {
			y.turn.more = true
			return min(known, from)
		}
		to := known
		if e.OK() {
			to = min(max(e.Label(), from+1), known)
		}
		if len(y.disputes) > 0 {
			early = append(early[:0], y.disputes...)
			m.dispute(early, from, y.hearSenders(t.At(a.next-1), max(from, w.moment), to))
		}
		if e.OK() && !y.follow(&a.inquiry, e, m.mayEndChain(e)) {
			return min(known, from)
		}
		if early = append(early[:0], y.disputes...); e.OK() {
			e.EarlyStamps(y.epsilon, func(s event.Stamp) {
				if y.sender(s.Process, e) != nil {
					early = append(early, track.DisputeOf(e, s))
				}
			})
		}
		if len(early) > 0 {
			m.dispute(early, from, to)
		}
		if !e.OK() || e.Label() >= known {
			return known
		}
		y.hear(e)
		a.next++
	}
}

// passHarmless moves the ear on to the first event that may end an early chain, or else to label known.
func (m *member) passHarmless(y *hearing, known int64) {
	const eventsPerWork = 16
	from := max(m.ear.next, min(m.ear.combed, m.track.Seek(m.ear.next, known-1)))
	m.ear.next = from
	for e := m.track.Ready(from); e.OK() && e.Label() < known; e = e.Next() {
		if e.Receives() && m.mayEndChain(e) {
			break
		}
		m.ear.next++
	}
	y.work += int(m.ear.next-from) / eventsPerWork
}

// mayEndChain reports whether an early chain to e would add to what the members' bounds show.
func (m *member) mayEndChain(e track.At) bool {
	w := m.wide
	if e.Pos() < m.ear.combed || e.Drag() <= w.rule.epsilon {
		return false
	}
	from, to := e.Label(), e.Label()+w.rule.epsilon
	// A clock that was once known well has little blur, however wide its bounds are now.
	slack := w.clocks.Slack(from, to)
	if w.reported || slack >= w.rule.reach() {
		return true
	}
	return (slack > w.rule.epsilon/4 || w.clocks.Blur(from, to) > w.rule.epsilon/2) &&
		w.rule.leavesRoom(event.Range{Hi: w.clocks.MostAhead(from, to) + slack}, e.Clock().Spread)
}

func (a *ear) visit(c *serial.Codec) {
	c.Bools(&a.begun, &a.followed, &a.knows)
	serial.Ints(c, &a.next)
	serial.Near(c, &a.since, math.MinInt64)
	serial.Near(c, &a.known, a.since)
	serial.Slice(c, &a.disputes, func(d *track.Dispute) { d.Visit(c) })
	a.inquiry.visit(c)
	serial.Ints(c, &a.combed)
}

// distrustOffsets makes the groups that have summed up events by offsets which
// prove false forget what they ruled out by them.
func (d *Detector) distrustOffsets(from track.At) {
	for _, m := range d.watchersOf(from.Track()).members {
		m.wide.sieve, m.lapse = nil, sieve.Lapse{}
		// As in absorbUpTo, a clock answers for the time since the event before.
		m.wide.clocks.AddSlack(cmp.Or(from.Prev(), from).Label(), m.label+1, m.wide.rule.reach())
	}
}

// doubtClock tells the groups that have summed up a process's events that those from one on have proved Bad.
func (d *Detector) doubtClock(from track.At) {
	w := d.watchersOf(from.Track())
	for _, m := range w.members {
		m.wide.doubts.Raise(from.Label(), m.label+1, doubtSkew)
	}
	for _, g := range w.guests {
		if g.begun {
			g.doubtClockFrom(d, from)
		}
	}
}
