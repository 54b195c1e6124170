package timeline

import (
	"math"
	"slices"
)

// A tip is kept until the findings are well past its end, and a stretch is published only after those before it.
// The members may fall silent first. So a stretch that may be a violation waits for neither beyond a deadline.

// releaseInTime is release for the end of a run.
func (l *Line[W]) releaseInTime(t *Turn, c Court[W]) int64 {
	g, limit := l.lasting, l.release(t, c)
	if t.Terms.Finished {
		// The findings of a trace go on to its end.
		return limit
	}
	last := -1
	for i := range g.pending {
		if s := g.pending[i].stretch; g.pending[i].verdict != nil && l.meetsDeadline(t, c, s) {
			last = i
		}
	}
	if last < 0 {
		return limit
	}
	g.settleBefore(t, c, last)
	return l.release(t, c)
}

// meetsDeadline sets that of a stretch which is not published, if it needs one. It reports whether the stretch must be published now.
func (l *Line[W]) meetsDeadline(t *Turn, c Court[W], s *stretch) bool {
	g := l.lasting
	if s.long {
		if _, known := s.outcome(t); !known {
			s.deadline = 0
		} else if s.deadline == 0 || s.deadline == math.MaxInt64 {
			s.deadline = t.Now + lesserPatience
		}
		return s.deadline > 0 && t.Now >= s.deadline
	}
	nearlyLong := func(k *tip[W]) bool {
		return k.stretch == s && !k.grows && k.end-s.from+s.reach >= t.Terms.Length-t.Terms.Drift
	}
	// The candidates that wait have deadlines of their own, and may go on with it.
	if len(l.queue) > 0 || !s.open {
		s.deadline = 0
		return false
	}
	overdue := s.deadline > 0 && t.Now >= s.deadline
	for i := range g.tips {
		if k := &g.tips[i]; nearlyLong(k) && overdue {
			g.retire(t, c, k)
		} else if nearlyLong(k) && s.deadline == 0 && k.end <= g.reached {
			s.deadline = t.due
		}
	}
	if overdue && s.long {
		s.due = t.Now - answerPatience
	} else if overdue {
		s.deadline = math.MaxInt64
	}
	return overdue && s.long
}

// settleBefore ends the waits of the stretches that hold up an entry.
func (g *lasting[W]) settleBefore(t *Turn, c Court[W], index int) {
	due := &g.pending[index]
	before := func(s *stretch) bool {
		i := g.newest(s)
		return s != due.stretch && (i >= 0 && i < index || s.shown != layers && s.end < due.from)
	}
	g.tips = slices.DeleteFunc(g.tips, func(k tip[W]) bool {
		ended := before(k.stretch) && !k.grows && k.end <= g.reached && k.stays <= k.end
		if ended {
			g.retire(t, c, &k)
		}
		return ended
	})
	g.close(t)
	for _, s := range g.stretches {
		switch {
		case !before(s):
		case s.open:
			// It began earlier than the one that is long, and has not ended.
			s.lengthen(t.Now)
			s.due = min(s.due, t.Now-answerPatience)
		case !s.long && s.linked && s.excuse == layers:
			s.excuse, s.message = g.doubt.layer, g.doubt.message
		}
	}
}
