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
		// Later readings of the sender are greater, or recent if its clock was set right since.
		since = min(since, d.Sent.HLC.L, e.Point().Time-longestSpan)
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
	if deadline := e.Track().SavedAt(e.Pos()) + relayPatience; y.Pending && h.now < deadline {
		return track.Hearsay{}, &relayWait{stamp: y.Missing, deadline: deadline}
	}
	return y, nil
}

// hearRelayed takes in what has reached side s's next event through others. It reports
// false if the pair must wait.
func (p *pair) hearRelayed(h *hand, c *cursor, s int) bool {
	e, d, beside := c.next[s], p.dispute(s), cmp.Or(c.prev[1-s], c.next[1-s])
	if !d.Relayed() && (d.Open() || !beside.OK() || e.Has(track.Bad) || track.Agree(e.Clock(), beside.Clock(), p.rule.epsilon) != track.Declared) {
		// It could add nothing to what is known.
		return true
	}
	y, wait := h.gatherHearsay(e, hearsaySince(e, d, p.rule.epsilon))
	p.takeHearsay(c, s, e, y)
	p.relay, h.turn.relays = wait, wait != nil
	return wait == nil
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
	if coarse, _ := w.coarse.at(e.Label()); (coarse > 0 || w.reported) && !e.Has(track.Bad) {
		since = hearsaySince(e, track.Dispute{}, w.rule.epsilon)
	}
	for _, d := range m.ear.disputes {
		if d.Relayed() {
			since = min(since, hearsaySince(e, d.Dispute, w.rule.epsilon))
		}
	}
	y, wait := h.gatherHearsay(e, since)
	m.takeHearsay(e, y)
	return wait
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
