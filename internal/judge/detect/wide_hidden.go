package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// mostLookups is how many partners' old events are read for one blurred clock. The rest count as if those had expired.
const mostLookups = 16

// hiddenPairs yields, for each blurred clock, a partner against which it was measured to be skewed, if there is any.
// That need not be among the furthest any more, so all are tried that have ever been far enough from it.
func hiddenPairs(measured []track.At, epsilon int64, yield func(shownPair)) {
	reach := func(e track.At) [2]int64 {
		r := e.Clock().Haunts()
		return [2]int64{r.Hi, -r.Lo}
	}
	var outward [2][]track.At
	for side := range outward {
		outward[side] = slices.SortedStableFunc(slices.Values(measured), func(x, y track.At) int { return cmp.Compare(reach(y)[side], reach(x)[side]) })
	}
	for _, x := range measured {
		var shown *skew.Shown
		for side, spare := 0, mostLookups; side < 2 && shown == nil && x.Clock().Blurred(); side++ {
			for _, y := range outward[side] {
				if reach(y)[side]+reach(x)[1-side] <= epsilon {
					break
				}
				label := skew.HiddenSince(x.Clock(), y.Clock())
				if x == y || label == 0 {
					continue
				}
				if spare--; spare >= 0 {
					shown = track.ShownBefore(x, y, epsilon)
				} else {
					shown = skew.MayHaveShown(x.Dated(), y.Dated(), label, epsilon)
				}
				if shown != nil {
					yield(shownPair{x.Track().Name, y.Track().Name, shown})
					break
				}
			}
		}
	}
}
