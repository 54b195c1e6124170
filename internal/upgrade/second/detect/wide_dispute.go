package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/upgrade/second/track"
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
	inquiry
	// followed says that it has begun to look back, which it last did to the end for the members of label known.
	followed, knows bool
	known           int64
}

// listen records the doubt that disputes cast on the time before label known. It
// returns how far it came in this turn, and the relay that stopped it there, if one did.
func (w *wide) listen(h *hand, known int64) (_ int64, wait *relayWait) {
	left := w.allowance.left(w.moment)
	y := hearing{hand: h, epsilon: w.rule.epsilon, allowed: h.work + left}
	for _, m := range w.members {
		if a := &m.ear; a.since != w.mute {
			*a = ear{since: w.mute, inquiry: inquiry{missing: a.missing}, knows: a.knows && a.review == nil, known: a.known}
		}
		if !m.ear.begun && m.track.Undisputed() && !m.track.Dragged(y.epsilon) {
			m.ear.begun, m.ear.followed, m.ear.knows, m.ear.known = true, true, true, w.mute
		}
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
	w.allowance.spend(w.moment, left-(y.allowed-h.work))
	return known, wait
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
		if prev := t.At(a.next - 1); prev.OK() && y.seeks(prev) {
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
	for began := y.work; ; y.work++ {
		a.disputes = y.disputes
		next, heeds := m.nextToHeed()
		if !heeds {
			a.next, a.pursuit = max(a.next, m.absorbed), nil
			return known
		}
		a.next = max(min(next, max(a.next, m.absorbed)), t.Oldest())
		if len(y.disputes) == 0 && t.Calm(a.next) {
			m.passHarmless(y, known)
		}
		from, e := m.labelAt(max(a.next, 1)-1), t.Ready(a.next)
		if from > w.moment && y.work-began > y.share {
			return min(known, from)
		}
		if e.OK() && !y.follow(&a.inquiry, e, y.seeks(e) && m.mayEndChain(e)) {
			return min(known, from)
		}
		to, disputed := known, len(y.disputes) > 0
		if e.OK() {
			to = min(max(e.Label(), from+1), known)
			e.EarlyStamps(y.epsilon, func(s event.Stamp) { disputed = disputed || y.sender(s.Process, e) != nil })
		}
		if disputed {
			w.doubts.raise(from, to, doubtSkew)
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
	from := m.ear.next
	for e := m.track.Ready(from); e.OK() && e.Label() < known; e = e.Next() {
		if e.Receives() && y.seeks(e) && m.mayEndChain(e) {
			break
		}
		m.ear.next++
	}
	// That is no search, so the allowance does not pay for it.
	work := int(m.ear.next-from) / eventsPerWork
	y.work, y.allowed = y.work+work, y.allowed+work
}

// mayEndChain reports whether an early chain to e would add to what the members' bounds show.
func (m *member) mayEndChain(e track.At) bool {
	w := m.wide
	if e.Drag() <= w.rule.epsilon {
		return false
	}
	blur, _ := w.blur.at(e.Label())
	// A clock that was once known well has little blur, however wide its bounds are now.
	slack, _ := w.slack.at(e.Label())
	return blur > w.rule.epsilon/2 || slack > w.rule.epsilon/4 || w.reported
}

func (a *ear) visit(c *serial.Codec) {
	if !c.Since(19) {
		return
	}
	c.Bools(&a.begun, &a.followed, &a.knows)
	serial.Ints(c, &a.next)
	serial.Near(c, &a.since, math.MinInt64)
	serial.Near(c, &a.known, a.since)
	serial.Slice(c, &a.disputes, func(d *track.Dispute) { d.Visit(c) })
	a.inquiry.visit(c)
}

// distrustOffsets makes the groups that have summed up events by offsets which
// prove false forget what they ruled out by them.
func (d *Detector) distrustOffsets(from track.At) {
	for _, m := range d.watchersOf(from.Track()).members {
		m.wide.sieve, m.lapse = nil, lapse{}
		m.wide.slack.raise(from.Label(), m.label+1, m.wide.rule.reach())
	}
}
