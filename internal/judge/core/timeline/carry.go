package timeline

import (
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A pair that stays in its group gets a new line when the group's pattern changes. A stretch that the old line has
// reported is carried over, so that it has no second verdict. One that was still too short begins again.

// Carried names a predicate whose stretch was violated up to the end of its rule's version.
type Carried struct {
	Key    string
	Proven bool
}

func keyOf(p *verdict.Predicate) string { return strings.Join(p.Processes, "\x00") }

// handOn notes the stretch that the next version may carry on.
func (g *lasting[W]) handOn(t *Turn, p *verdict.Predicate) {
	for i := range g.tips {
		if s := g.tips[i].stretch; s.long && s.cites == violated && g.tips[i].end >= t.Limit {
			t.Out.Carried = append(t.Out.Carried, Carried{keyOf(p), s.proven})
			return
		}
	}
}

// carryOn takes a stretch that has just been cited as published, if the version before handed it on.
func (g *lasting[W]) carryOn(t *Turn, s *stretch) {
	if len(t.Terms.Carried) == 0 || s.from != t.Terms.Since || s.cites != violated || s.shown != layers {
		return
	}
	proven, carried := t.Terms.Carried[keyOf(t.Predicate)]
	if !carried {
		return
	}
	i := g.newest(s)
	s.long, s.proven, s.shown, s.since = true, proven, violated, s.from
	if !proven {
		s.unproven = g.pending[i].verdict
	}
	g.pending = slices.Delete(g.pending, i, i+1)
}
