package timeline

import "github.com/skewmon/skewmon/internal/judge/core/column"

// While both of a pair keep setting states that are the same to the rule, nearly every candidate lies deep within those two runs.
// If such a one is a witness, so is one that has the next spell of either member, and that would supersede it. So it is not tried.

// depths remembers, while a list of findings is gone through, what shows that a candidate is deep.
type depths struct {
	// horizon, unless it is 0, is the label up to which the list has nothing but candidates.
	horizon int64
	// By member, alike has some spells that are the same to the rule, and even some that have one clock.
	alike, even [2]spellRange
}

// spellRange is from first up to end.
type spellRange struct{ first, end int64 }

func (r spellRange) has(first, last int64) bool { return r.first <= first && last < r.end }

// passesOver reports whether the first of some findings need not be tried. The newest tip then stays for the one that follows it.
func (g *lasting[W]) passesOver(t *Turn, c Court[W], d *depths, findings []Finding[W]) bool {
	f := &findings[0]
	if !f.candidate() {
		d.horizon = 0
		return false
	}
	if len(g.tips) == 0 || !g.tips[len(g.tips)-1].merged || t.Late {
		return false
	}
	// Only a stretch's first witnesses can date its start, and with no length any may be its proof.
	k := &g.tips[len(g.tips)-1]
	s, o := k.stretch, t.Out
	if k.renamed || s.cites != violated || f.From-s.from <= max(t.Reach, 2*t.Judge.Epsilon) || t.Terms.Length == 0 && !s.proven {
		return false
	}
	for i, seeks := 0, d.horizon == 0; seeks && i < len(findings); i++ {
		d.horizon, seeks = findings[i].From, findings[i].candidate()
	}
	o.parts, o.later = c.Parts(&k.witness, o.parts[:0]), c.Parts(&f.Witness, o.later[:0])
	next := f.From
	for i, part := range o.later {
		end, closed := t.Judge.Reader.End(part.Track, part.First)
		if next = max(next, end); !closed || next >= d.horizon || !d.alike[i].joins(t, part.Track, o.parts[i].First, part.First) {
			return false
		}
		// On other clocks it might say more of the stretch's length than the next.
		if !s.proven && !d.even[i].isEven(t, part.Track, part.First) {
			return false
		}
	}
	t.charge(1)
	k.stays = max(k.stays, next)
	return true
}

// joins reports whether a spell and the next are in the run of a known one, and grows to have them.
func (r *spellRange) joins(t *Turn, track *column.Track, known, spell int64) bool {
	if !r.has(known, known) {
		*r = spellRange{known, known + 1}
	}
	for r.first > spell && same(t, track, r.first-1) {
		r.first--
	}
	for r.end <= spell+1 && same(t, track, r.end-1) {
		r.end++
	}
	return r.has(spell, spell+1)
}

// isEven reports whether a spell and the next have one clock, and then has them.
func (r *spellRange) isEven(t *Turn, track *column.Track, spell int64) bool {
	switch {
	case r.has(spell, spell+1):
	case !oneClock(t, track, spell, spell+1):
		return false
	case r.has(spell, spell):
		r.end = spell + 2
	default:
		*r = spellRange{spell, spell + 2}
	}
	return true
}
