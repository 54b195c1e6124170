package envelope

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
)

// Outliers yields the envelopes without which the rest hardly clash. It keeps the nearest to the
// group's time first, and all that are within half of epsilon. The tree is spent afterwards.
func (t *Tree[T]) Outliers(epsilon int64, yield func(T, *skew.Envelope)) {
	centre := t.centre(epsilon)
	slices.SortStableFunc(t.leaves, func(a, b leaf[T]) int { return cmp.Compare(a.Distance(centre), b.Distance(centre)) })
	var kept skew.Envelope
	for _, l := range t.leaves {
		switch {
		case l.Distance(centre) <= epsilon/2 || !kept.Clashes(l.Envelope, epsilon):
			kept.Join(l.Envelope)
		case !kept.Mislabelled(l.Envelope, epsilon):
			yield(l.owner, l.Envelope)
		}
	}
}

// centre is label time, unless so few clocks keep that, beside those at the median, that the nodes' own must be off.
func (t *Tree[T]) centre(epsilon int64) int64 {
	const outnumbered = 16
	middles := make([]int64, len(t.leaves))
	for i, l := range t.leaves {
		middles[i] = l.Middle()
	}
	slices.Sort(middles)
	near := func(place int64) int {
		from, _ := slices.BinarySearch(middles, place-epsilon/2)
		to, _ := slices.BinarySearch(middles, place+epsilon/2+1)
		return to - from
	}
	if median := middles[len(middles)/2]; near(median) > outnumbered*near(0) {
		return median
	}
	return 0
}
