package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// A chain of messages that ends before it began shows skew between its two ends, as one
// early message does. The HLC that it brings tells when to look for one.

// hearsaySince returns the earliest reading that would begin a dispute if it had reached e, or end d.
func hearsaySince(e track.At, d track.Dispute, epsilon int64) int64 {
	since := int64(math.MaxInt64)
	if e.Has(track.Dragged) {
		since = e.Point().Time + epsilon + 1
	}
	if d.Relayed() {
		// The sender's clock may have been set back since.
		since = min(since, d.Sent.HLC.L, e.Point().Time-hearsayAge)
	}
	return since
}

// hearsayAge is how old a relayed reading may be, and still end a dispute.
const hearsayAge = longestSpan

// gatherHearsay reports false if p must wait for a relay's events.
func (h *hand) gatherHearsay(p *predicate, e track.At, since int64) (y track.Hearsay, ok bool) {
	if since == math.MaxInt64 {
		return y, true
	}
	y = e.Hearsay(since)
	h.work += y.Steps / walkSteps
	if deadline := e.Track().SavedAt(e.Pos()) + relayPatience; y.Pending && h.now < deadline {
		p.relay, h.turn.relays = &relayWait{stamp: y.Missing, deadline: deadline}, true
		return y, false
	}
	return y, true
}

// hearRelayed takes in what has reached side s's next event through others. It reports
// false if the pair must wait.
func (p *pair) hearRelayed(h *hand, c *cursor, s int) bool {
	e, d, beside := c.next[s], p.dispute(s), cmp.Or(c.prev[1-s], c.next[1-s])
	if !d.Relayed() && (d.Open() || !beside.OK() || e.Has(track.Bad) || track.Agree(e.Clock(), beside.Clock(), p.rule.epsilon) != track.Declared) {
		// It could add nothing to what is known.
		return true
	}
	y, ok := h.gatherHearsay(&p.predicate, e, hearsaySince(e, d, p.rule.epsilon))
	if ok {
		p.takeHearsay(s, e, y)
	}
	return ok
}

func (p *pair) takeHearsay(s int, e track.At, y track.Hearsay) {
	for _, stamp := range y.Stamps {
		if stamp.Process == p.track[1-s].Name {
			p.setDispute(s, p.dispute(s).HearOf(e, stamp, p.rule.epsilon))
		}
	}
}

// hearRelayed does the same for a member's next event.
func (m *member) hearRelayed(h *hand, e track.At) bool {
	w, since := m.wide, int64(math.MaxInt64)
	if coarse, _ := w.coarse.at(e.Label()); coarse > 0 && !e.Has(track.Bad) {
		since = hearsaySince(e, track.Dispute{}, w.rule.epsilon)
	}
	for _, d := range m.ear.disputes {
		if d.Relayed() {
			since = min(since, hearsaySince(e, d.Dispute, w.rule.epsilon))
		}
	}
	y, ok := h.gatherHearsay(&w.predicate, e, since)
	if ok {
		m.takeHearsay(e, y)
	}
	return ok
}

func (m *member) takeHearsay(e track.At, y track.Hearsay) {
	for _, stamp := range y.Stamps {
		if sender := m.wide.memberNamed(stamp.Process); sender == nil || sender == m {
			continue
		}
		i := slices.IndexFunc(m.ear.disputes, func(d memberDispute) bool { return d.Sent.Process == stamp.Process })
		if i >= 0 {
			m.ear.disputes[i].Dispute = m.ear.disputes[i].HearOf(e, stamp, m.wide.rule.epsilon)
		} else if d := (track.Dispute{}).HearOf(e, stamp, m.wide.rule.epsilon); d.Open() {
			m.ear.disputes = append(m.ear.disputes, memberDispute{Dispute: d})
		}
	}
}
