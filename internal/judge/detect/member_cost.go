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
