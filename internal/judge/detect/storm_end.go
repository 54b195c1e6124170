package detect

import "math"

// A fold stands for the violations that begin in it, and covers only its own time. One that goes on
// past its end is therefore published after all, or nothing would cover the rest of its time.

// swallowed reports whether the current violation, which began at one label and lasts to another, is such a one.
func (t *timeline) swallowed(start, to int64) bool {
	return t.fold == nil && t.held == nil && !t.rule.duration.set && start > t.lastFrom && to > t.at
}

// latestStart returns the label from which the pair's open intervals have both been so.
func (p *pair) latestStart(c *cursor) int64 {
	return max(startOf(c.prev[0], p.floor[0]).Label(), startOf(c.prev[1], p.floor[1]).Label())
}

// citeSwallowed publishes the current witness, if a fold has swallowed it and it lasts to a label.
// It reports false if the predicate must wait.
func (w *wide) citeSwallowed(h *worker, to int64, measured bool) bool {
	if w.fold != nil && to >= w.fold.To {
		w.cover(h, &w.current, measured, w.fold.To)
	}
	// A crowd's search begins afresh after each fold.
	if len(w.members) > crowd || w.fold != nil {
		return true
	}
	cites, start := make([]cite, len(w.members)), int64(math.MinInt64)
	for i, m := range w.members {
		e := m.seek(h, w.moment-1)
		if !e.OK() || e.Class(&w.rule.matcher) != holds {
			return true
		}
		cites[i] = cite{from: e, start: startOf(e, m.floor)}
		start = max(start, cites[i].start.Label())
	}
	if !w.swallowed(start, to) {
		return true
	}
	f := w.judgeAround(h, cites, w.latest(cites), &suspects{})
	return f.outcome == apart || w.report(h, &f, cites, measured, start)
}
