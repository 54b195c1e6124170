package past

import (
	"cmp"
	"slices"
)

// Column is one of the sums that are kept for a predicate.
type Column int

// The columns. Violations and Proven count verdicts, and the others nanoseconds.
const (
	Violations Column = iota
	Proven
	Violated
	ViolatedLeast
	ViolatedMost
	Uncertain
	Folded
	columns
)

// Sums is indexed by Column.
type Sums [columns]int64

// Add adds other sums, so many times.
func (s *Sums) Add(o *Sums, times int64) {
	for c := range s {
		s[c] += o[c] * times
	}
}

// Total is what became of one predicate in a period.
type Total struct {
	Rule      string
	Processes []string
	Sums
	// Undecided is how many nanoseconds it has yet to decide, up to the present.
	Undecided int64
}

// Report is the totals of a period, which may be longer than was asked for.
type Report struct {
	Period Period
	Totals []Total
	Holes  Holes
}

// Rank puts the most violated first, and keeps that many, or all if top is 0.
func (r *Report) Rank(top int) {
	slices.SortFunc(r.Totals, func(a, b Total) int {
		for _, c := range [...]Column{Violated, Violations, Uncertain} {
			if a.Sums[c] != b.Sums[c] {
				return cmp.Compare(b.Sums[c], a.Sums[c])
			}
		}
		return compareNames(a, b)
	})
	if top > 0 {
		r.Totals = r.Totals[:min(top, len(r.Totals))]
	}
}

// Merge adds up the totals that have the same name, as each shard's lost time has.
func (r *Report) Merge() {
	slices.SortFunc(r.Totals, compareNames)
	merged := r.Totals[:0]
	for _, t := range r.Totals {
		if last := len(merged) - 1; last >= 0 && compareNames(merged[last], t) == 0 {
			merged[last].Add(&t.Sums, 1)
			merged[last].Undecided = max(merged[last].Undecided, t.Undecided)
		} else {
			merged = append(merged, t)
		}
	}
	r.Totals = merged
}

func compareNames(a, b Total) int {
	return cmp.Or(cmp.Compare(a.Rule, b.Rule), slices.Compare(a.Processes, b.Processes))
}
