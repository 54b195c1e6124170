package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/trial"
)

// mostSubsetSteps bounds one search for the terms that need an anchor.
const mostSubsetSteps = 1 << 12

// subsets is a search for terms that suffice with the anchor, and not without it. That is a problem of subset sums.
type subsets struct {
	*search
	// rest has, for each item, the most that it and the later ones add up to.
	rest   []int64
	choice []*item
	result trial.Result
	// steps counts the work, and conflicts the choices that failed for more than their weights.
	steps, conflicts int
}

// padded reports whether a choice would weigh enough without the anchor.
func (s *search) padded(choice []*item) bool {
	lack := s.need
	for _, x := range choice {
		if x != s.anchor && lack > 0 {
			lack -= x.weight
		}
	}
	return lack <= 0
}

// needingAnchor finds a choice among some items, heaviest first, that has no spare term. It reports whether the search was complete.
func (s *search) needingAnchor(items []*item) (choice []*item, _ trial.Result, complete bool) {
	s.items = slices.DeleteFunc(slices.Clone(items), func(x *item) bool { return x == s.anchor })
	q := subsets{search: s, rest: make([]int64, len(s.items)+1), choice: []*item{s.anchor}}
	for i, x := range slices.Backward(s.items) {
		q.rest[i] = min(q.rest[i+1]+x.weight, s.need)
	}
	found := q.extend(0, s.need-s.anchor.weight)
	s.Work.Hits += q.steps
	if found {
		return q.choice, q.result, true
	}
	return nil, trial.Result{}, q.steps < mostSubsetSteps
}

// extend adds items from an index on, until the choice lacks nothing.
func (q *subsets) extend(first int, lack int64) bool {
	if lack <= 0 {
		var failed []trial.Pair
		q.result, failed = q.test(q.choice)
		q.steps, q.conflicts = q.steps+len(q.choice), q.conflicts+1
		return len(failed) == 0
	}
	hopeless := int64(0)
	for i := first; i < len(q.items) && q.rest[i] >= lack && q.steps < mostSubsetSteps; i++ {
		x, conflicts := q.items[i], q.conflicts
		if x.weight == hopeless || x.weight >= lack+q.anchor.weight {
			continue
		}
		q.steps++
		if q.clashes(x) {
			q.conflicts++
			continue
		}
		q.choice = append(q.choice, x)
		if q.extend(i+1, lack-x.weight) {
			return true
		}
		q.choice = q.choice[:len(q.choice)-1]
		if conflicts == q.conflicts {
			hopeless = x.weight
		}
	}
	return false
}

// clashes reports whether an item cannot join the choice. In a large group, only the anchor is tested so early.
func (q *subsets) clashes(x *item) bool {
	return slices.ContainsFunc(q.choice, func(y *item) bool {
		return x.member == y.member || (!q.large || y == q.anchor) && (q.fails(q.lasted(x, y)) || q.fails(q.lasted(y, x)))
	})
}
