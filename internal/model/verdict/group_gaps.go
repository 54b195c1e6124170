package verdict

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// HasGaps reports whether any span may be a gap.
func (g *GroupClear) HasGaps() bool { return g.mostGaps() > 0 }

// mostGaps is the most that any member has.
func (g *GroupClear) mostGaps() (most int64) {
	for i := range g.Members {
		most = max(most, int64(len(g.Members[i].Gaps)))
	}
	return most
}

// GapAt reports whether the member's state is unknown at a time, and until when that stays so, up to a limit.
func (m *Member) GapAt(time, limit int64) (unknown bool, until int64) {
	i := slices.IndexFunc(m.Gaps, func(gap event.Range) bool { return time < gap.Hi })
	switch {
	case i < 0:
		return false, limit
	case time < m.Gaps[i].Lo:
		return false, min(m.Gaps[i].Lo, limit)
	}
	return true, min(m.Gaps[i].Hi, limit)
}
