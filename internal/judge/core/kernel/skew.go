package kernel

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Skewed appends the times within a window at which two processes' clocks are, in order and apart.
// blame, if not nil, selects by the first's clock and the second's those that count.
func (w *Worker) Skewed(list []event.Range, a, b *column.View, from, to int64, blame func(a, b *clock.Clock) bool) []event.Range {
	w.covers[0], w.covers[1] = a.Covers(w.covers[0][:0], from, to), b.Covers(w.covers[1][:0], from, to)
	first, others := len(list), w.covers[1]
	for _, x := range w.covers[0] {
		for len(others) > 0 && others[0].To <= x.From {
			others = others[1:]
		}
		for _, y := range others {
			if y.From >= x.To {
				break
			}
			if clock.Skewed(x.Clock, y.Clock, w.Trial.Epsilon) && (blame == nil || blame(x.Clock, y.Clock)) {
				list = append(list, event.Range{Lo: max(x.From, y.From, from), Hi: min(x.To, y.To, to)})
			}
		}
	}
	return list[:first+len(Union(list[first:]))]
}

// Union sorts half-open ranges, drops the empty ones, and joins those that touch.
func Union(ranges []event.Range) []event.Range {
	slices.SortFunc(ranges, func(a, b event.Range) int { return cmp.Compare(a.Lo, b.Lo) })
	joined := ranges[:0]
	for _, r := range ranges {
		if n := len(joined) - 1; n >= 0 && r.Lo <= joined[n].Hi {
			joined[n].Hi = max(joined[n].Hi, r.Hi)
		} else if r.Lo < r.Hi {
			joined = append(joined, r)
		}
	}
	return joined
}

// Within reports whether any half-open range holds a label.
func Within(ranges []event.Range, label int64) bool {
	return slices.ContainsFunc(ranges, func(r event.Range) bool { return r.Lo <= label && label < r.Hi })
}

// Clip narrows an interval that is judged at a label to its events whose clocks agree with a good one.
// It reports whether any is left.
func (w *Worker) Clip(t *column.Track, v *column.Interval, label int64, good *clock.Clock) bool {
	agrees := func(c *clock.Clock) bool { return !clock.Skewed(c, good, w.Trial.Epsilon) }
	return agrees(v.Open.Clock) && agrees(v.Close.Clock) || w.Reader.Clip(t, v, label, 2*w.Trial.Epsilon, agrees)
}
