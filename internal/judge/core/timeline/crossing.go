package timeline

import (
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Changes may have come in another order than their labels. A condition that holds throughout can then have no witness
// between two of those labels, though for no longer than the reach. So such a hole is clear only if its court finds a lapse.

// adjoins returns the last label at which a violation may carry on the one before.
func (l *Line[W]) adjoins(t *Turn) int64 {
	if t.Terms.Stretches || t.Late {
		return column.Dawn
	}
	return l.until[violated] + t.Reach
}

// bridge doubts the hole before a violation, a doubt or a change of members, unless it is folded. It returns what it must wait for first.
func (l *Line[W]) bridge(t *Turn, c Court[W], f *Finding[W]) cause.Need {
	if f.From > l.adjoins(t) || l.fold != nil {
		return cause.Need{}
	}
	from := max(l.until[violated], l.until[away], l.doubted(), l.cursor)
	if from >= f.From {
		return cause.Need{}
	}
	result := c.Lapse(f)
	if t.awaits(result, f.due) {
		return result.Need
	}
	if result.Kind != trial.Refuted {
		l.cover(t, doubted, verdict.Crossed, from, f.From)
	}
	return cause.Need{}
}

// Passed reports whether a candidate's last trial left no doubt that it is a violation.
func (f *Finding[W]) Passed() bool { return f.wait.Kind >= trial.Possible }

// holdHole returns how far spans may be published, once all findings before a label are in.
func (l *Line[W]) holdHole(t *Turn, reached int64) int64 {
	l.bridges = l.adjoins(t)
	if reached > l.bridges || reached >= t.Limit || t.Terms.Form == Pair {
		return reached
	}
	return min(reached, max(l.until[violated], l.doubted()))
}
