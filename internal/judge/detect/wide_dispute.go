package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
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
	disputes []memberDispute
}

type memberDispute struct {
	track.Dispute
	// hint is near the sender's last event so far.
	hint uint64
}

// add takes up a dispute, unless it is none or there is one with the same sender.
func (a *ear) add(d track.Dispute) {
	if d.Open() && !slices.ContainsFunc(a.disputes, func(o memberDispute) bool { return o.Sent.Process == d.Sent.Process }) {
		a.disputes = append(a.disputes, memberDispute{Dispute: d})
	}
}

func (w *wide) memberNamed(process string) *member {
	for _, m := range w.members {
		if m.track.Name == process {
			return m
		}
	}
	return nil
}

// listen records the doubt that disputes cast on the time before label known. It
// returns how far it came in this turn, and the relay that stopped it there, if one did.
func (w *wide) listen(h *hand, known int64) (_ int64, wait *relayWait) {
	for _, m := range w.members {
		if reached, relay := m.listen(h, known); reached < known {
			known, wait = reached, relay
		}
	}
	return known, wait
}

func (m *member) listen(h *hand, known int64) (int64, *relayWait) {
	w, t := m.wide, m.track
	if m.ear.since != w.mute {
		m.ear = ear{since: w.mute}
	}
	if !m.ear.begun && !t.Undisputed() {
		m.ear.next = t.Seek(0, w.mute)
		if wait := h.awaitUnheard(t, m.ear.next, w.rule.epsilon); wait != nil {
			return min(known, w.mute), wait
		}
		t.Disputes(m.ear.next, w.rule.epsilon, m.ear.add)
		m.suspect(t.At(m.ear.next - 1))
		if prev := t.At(m.ear.next - 1); prev.OK() {
			m.hear(prev)
		}
	}
	m.ear.begun = true
	for began := h.work; len(m.ear.disputes) > 0 || !t.Calm(m.ear.next); h.work++ {
		m.ear.next = max(m.ear.next, t.Oldest())
		from, e := m.labelAt(max(m.ear.next, 1)-1), t.Ready(m.ear.next)
		if from > w.moment && h.work-began > h.share {
			return min(known, from), nil
		}
		if e.OK() {
			if wait := m.hearRelayed(h, e); wait != nil {
				return min(known, from), wait
			}
		}
		to, disputed := known, len(m.ear.disputes) > 0
		if e.OK() {
			to = min(max(e.Label(), from+1), known)
			e.EarlyStamps(w.rule.epsilon, func(s event.Stamp) { disputed = disputed || w.memberNamed(s.Process) != nil })
		}
		if disputed {
			w.doubts.raise(from, to, doubtSkew)
		}
		if !e.OK() || e.Label() >= known {
			return known, nil
		}
		m.hear(e)
		m.ear.next++
	}
	m.ear.next = max(m.ear.next, m.absorbed)
	return known, nil
}

// hear takes in the member's next event.
func (m *member) hear(e track.At) {
	w, open := m.wide, m.ear.disputes
	e.EarlyStamps(w.rule.epsilon, func(s event.Stamp) {
		if !slices.ContainsFunc(open, func(d memberDispute) bool { return d.Sent.Process == s.Process }) {
			open = append(open, memberDispute{Dispute: track.Dispute{Sent: event.Stamp{Stream: s.Stream}}})
		}
	})
	m.ear.disputes = open[:0]
	for _, d := range open {
		sender := w.memberNamed(d.Sent.Process)
		if sender == nil || sender == m {
			continue
		}
		d.hint = sender.track.SeekNear(d.hint, e.Label(), max(d.hint, sender.hint))
		if d.Dispute = followDispute(d.Dispute, e, sender.track, sender.track.At(d.hint-1), w.rule.epsilon); d.Open() {
			m.ear.disputes = append(m.ear.disputes, d)
		}
	}
}

func (a *ear) visit(c *serial.Codec) {
	if !c.Since(19) {
		return
	}
	c.Bools(&a.begun)
	serial.Ints(c, &a.next)
	serial.Near(c, &a.since, -1<<63)
	serial.Slice(c, &a.disputes, func(d *memberDispute) {
		d.Visit(c)
		serial.Ints(c, &d.hint)
	})
}

// distrustOffsets makes the groups that have summed up events by offsets which
// prove false forget what they ruled out by them.
func (d *Detector) distrustOffsets(from track.At) {
	for _, m := range d.watchersOf(from.Track()).members {
		m.wide.sieve, m.lapse = nil, lapse{}
		m.wide.slack.raise(from.Label(), m.label+1, m.wide.rule.reach())
	}
}
