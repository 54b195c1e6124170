package past

import (
	"cmp"
	"slices"
)

// Spell is a time in which some predicate of a rule was violated throughout.
type Spell struct {
	Rule string
	Period
	// Proven says that one of its violations is, and Ongoing that one may go on beyond To.
	Proven, Ongoing bool
}

// Spells are those of a period.
type Spells struct {
	List  []Spell
	Holes Holes
	// Uncertain spans the time of which any predicate is so.
	Uncertain Period
}

// Merge joins the spells of a rule that touch, and leaves them in the order of rules and then of time.
func (s *Spells) Merge() {
	slices.SortFunc(s.List, func(a, b Spell) int { return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.From, b.From)) })
	merged := s.List[:0]
	for _, next := range s.List {
		if n := len(merged) - 1; n >= 0 && merged[n].Rule == next.Rule && next.From <= merged[n].To {
			last := &merged[n]
			last.To, last.Proven, last.Ongoing = max(last.To, next.To), last.Proven || next.Proven, last.Ongoing || next.Ongoing
		} else {
			merged = append(merged, next)
		}
	}
	s.List = merged
}

// Longest keeps so many, longest first, or all as they are if top is 0.
func (s *Spells) Longest(top int) {
	if top > 0 {
		slices.SortStableFunc(s.List, func(a, b Spell) int { return cmp.Compare(b.Length(), a.Length()) })
		s.List = s.List[:min(top, len(s.List))]
	}
}
