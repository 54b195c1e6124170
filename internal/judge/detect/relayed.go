package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A chain of messages that ends before it began shows skew between its two ends, as one
// early message does. The HLC that it brings tells when to look for one.

// hearsaySince returns the earliest reading that would begin a dispute if it had reached e, or end d.
func hearsaySince(e track.At, d track.Dispute, epsilon int64) int64 {
	since := int64(math.MaxInt64)
	if e.Has(track.Dragged | track.Early) {
		since = e.Point().Time + epsilon + 1
	}
	if d.Relayed() {
		since = min(since, d.AnswersSince(e))
	}
	return since
}

// gatherHearsay returns a wait instead, if a relay's events may yet come.
func (h *hand) gatherHearsay(e track.At, since int64) (y track.Hearsay, wait *relayWait) {
	if since == math.MaxInt64 {
		return y, nil
	}
	y = e.Hearsay(since)
	h.work += y.Steps / walkSteps
	if deadline := e.Track().SavedAt(e.Pos()) + relayPatience; y.Pending && !y.Lost && h.now < deadline {
		return track.Hearsay{}, &relayWait{stamp: y.Missing, deadline: deadline}
	}
	return y, nil
}

// awaitUnheard returns a wait, if chains that ended before a position lack a relay that is not yet overdue.
func (h *hand) awaitUnheard(t *track.Track, pos uint64, epsilon int64) *relayWait {
	missing, from, ok := t.Unheard(pos, epsilon)
	if deadline := t.SavedAt(from) + relayPatience; ok && h.now < deadline {
		return &relayWait{stamp: missing, deadline: deadline}
	}
	return nil
}

// hearRelayed takes in what has reached side s's next event through others. It reports
// false if the pair must wait.
func (p *pair) hearRelayed(h *hand, c *cursor, s int) bool {
	for side := 0; side < 2 && !p.recalled; side++ {
		wait := h.awaitUnheard(p.track[side], p.next[side], p.rule.epsilon)
		if e, beside := c.prev[side], cmp.Or(c.prev[1-side], c.next[1-side]); wait != nil && e.OK() && beside.OK() && track.Disputable(e, beside, p.rule.epsilon) {
			p.relay, h.turn.relays = wait, true
			return false
		}
	}
	e, d, beside := c.next[s], p.dispute(s), cmp.Or(c.prev[1-s], c.next[1-s])
	if !d.Relayed() && (!beside.OK() || !track.Disputable(e, beside, p.rule.epsilon)) {
		// It could add nothing to what is known.
		return true
	}
	if !d.Relayed() && !e.Has(track.Dragged) && beside.Clock().Measured() {
		// Two SDKs rely on their measurements. In an outage, one fast hub would have every pair search at each of its messages.
		return true
	}
	since := hearsaySince(e, d, p.rule.epsilon)
	if !d.Relayed() && track.TooLateFor(e, beside, since) {
		return true
	}
	y, wait := h.gatherHearsay(e, since)
	p.takeHearsay(c, s, e, y)
	if y.Pending && e.Has(track.Dragged) {
		p.suspect(s, e)
	}
	p.relay, h.turn.relays = wait, wait != nil
	return wait == nil
}

// suspect doubts the clocks if a chain that reached side s by e may have been early, and its relay is overdue.
func (p *pair) suspect(s int, e track.At) {
	if d := p.dispute(s); !d.Open() {
		p.setDispute(s, track.Suspect(e, p.track[1-s], p.rule.epsilon))
	}
}

func (p *pair) takeHearsay(c *cursor, s int, e track.At, y track.Hearsay) {
	for _, stamp := range y.Stamps {
		if stamp.Process == p.track[1-s].Name {
			p.setDispute(s, p.dispute(s).HearOf(e, stamp, c.prev[1-s], p.rule.epsilon))
		}
	}
}

// hearRelayed does the same for a member's next event.
func (m *member) hearRelayed(h *hand, e track.At) *relayWait {
	w, since := m.wide, int64(math.MaxInt64)
	if blur, _ := w.blur.at(e.Label()); (blur > w.rule.epsilon/2 || w.reported) && !e.Has(track.Bad) {
		since = hearsaySince(e, track.Dispute{}, w.rule.epsilon)
	}
	for _, d := range m.ear.disputes {
		if d.Relayed() {
			since = min(since, hearsaySince(e, d.Dispute, w.rule.epsilon))
		}
	}
	y, wait := h.gatherHearsay(e, since)
	m.takeHearsay(e, y)
	if y.Pending && e.Has(track.Dragged) {
		m.suspect(e)
	}
	return wait
}

func (m *member) suspect(e track.At) {
	for _, sender := range m.wide.members {
		if sender != m {
			m.ear.add(track.Suspect(e, sender.track, m.wide.rule.epsilon))
		}
	}
}

// overdueRelays yields the missing events on which predicates' doubts hinge.
func (d *Detector) overdueRelays(yield func(event.Stamp)) {
	if !d.store.AwaitsRelays() {
		return
	}
	for p := range d.live {
		want := func(t *track.Track, dispute track.Dispute) {
			if missing, _, ok := t.Unheard(math.MaxUint64, p.rule.epsilon); ok && dispute.Suspected() {
				yield(missing)
			}
		}
		switch body := p.body.(type) {
		case *pair:
			for s := 0; s < 2 && body.disputes != nil; s++ {
				want(body.track[s], body.disputes[s])
			}
		case *wide:
			for _, m := range body.members {
				for _, dispute := range m.ear.disputes {
					want(m.track, dispute.Dispute)
				}
			}
		}
	}
}

func (m *member) takeHearsay(e track.At, y track.Hearsay) {
	for _, stamp := range y.Stamps {
		sender := m.wide.memberNamed(stamp.Process)
		if sender == nil || sender == m {
			continue
		}
		last := sender.track.At(sender.track.SeekNear(0, e.Label(), sender.hint) - 1)
		i := slices.IndexFunc(m.ear.disputes, func(d memberDispute) bool { return d.Sent.Process == stamp.Process })
		if i >= 0 {
			m.ear.disputes[i].Dispute = m.ear.disputes[i].HearOf(e, stamp, last, m.wide.rule.epsilon)
		} else if d := (track.Dispute{}).HearOf(e, stamp, last, m.wide.rule.epsilon); d.Open() {
			m.ear.disputes = append(m.ear.disputes, memberDispute{Dispute: d})
		}
	}
}
