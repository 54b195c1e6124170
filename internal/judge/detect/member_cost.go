package detect

import (
	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A search needs the class of every state that it absorbs. If those are dear, it evaluates them one by one, and pays
// in its next turn. While it owes much, its members' events wait in History, and it reads them back as a retrial does.

// freeCost is the estimate, in nanoseconds, up to which saving an event pays for its evaluation. Most such answers are remembered.
const freeCost = 10_000

func (r *rule) priced() bool { return r.matcher.Pricer != nil }

// evaluate goes towards the end of the chunk before a position, until the search owes some work. It reports whether it got there.
func (m *member) evaluate(stop uint64, mostUnpaid int) bool {
	w := m.wide
	if !w.rule.priced() || m.absorbed >= m.stop {
		return true
	}
	for e := m.track.Ready(max(m.absorbed, m.evaluated)); e.OK() && e.Chunk.Base() < min(stop, m.stop); e = e.Next() {
		if w.unpaid >= mostUnpaid {
			return false
		}
		work := max(e.Cost(&w.rule.matcher)-freeCost, 0) / int(budget.Unit)
		w.unpaid, m.evaluated, m.eventWork = w.unpaid+work, e.Pos()+1, (3*m.eventWork+work)/4
	}
	return true
}

// rereadWork is what it counts for to evaluate again the chunk that a seek comes to, if that is likely to have been dropped.
func (m *member) rereadWork(next uint64) int {
	if next+event.KeyEvents > m.absorbed {
		return 0
	}
	return m.eventWork * int(min(next-m.hint, event.KeyEvents))
}

// unread reports whether the member has events that wait only to be paid for.
func (m *member) unread() bool { return m.absorbed < m.stop && m.track.IsReady(m.absorbed) }

// judgesAsItReads reports whether the search has a backlog, and may take what is unread for what is yet to be saved.
// Otherwise one that cannot keep up would give no verdicts at all. It may not if it would take such a member for ended.
func (w *wide) judgesAsItReads(h *worker) (behind bool) {
	if !w.rule.priced() || w.retrial != nil || h.finished || w.until != forever {
		return false
	}
	for m := range w.everyone {
		if !m.unread() {
			continue
		}
		if behind = true; m.passed || m.left() || m.track.Closed() || m.ended|m.waived != 0 || m.absorbed < m.track.Oldest() {
			return false
		}
	}
	return behind
}

// lacksFirst reports whether some member's first events are unread, so that it would seem absent.
func (w *wide) lacksFirst() bool {
	for m := range w.everyone {
		if !m.begun && m.unread() {
			return true
		}
	}
	return false
}

// readSlowest reads on for the member that holds the search back, and reports whether there was one.
func (w *wide) readSlowest(h *worker) bool {
	var slowest *member
	for m := range w.everyone {
		if m.unread() && (slowest == nil || m.label < slowest.label) {
			slowest = m
		}
	}
	if slowest != nil {
		slowest.readChunk(h)
	}
	return slowest != nil
}
