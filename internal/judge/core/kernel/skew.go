package kernel

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Skews are the times at which clocks make a predicate uncertain. Each list is half-open, sorted and joined.
type Skews struct {
	// Skewed time has no violations. Doubted time has, and only the rest of it is uncertain. They may overlap.
	Skewed, Doubted []event.Range
	// In Disputed time a group's member is skewed against another, and either may be the wrong one.
	Disputed []event.Range
}

func (s *Skews) reset() {
	s.Skewed, s.Doubted, s.Disputed = s.Skewed[:0], s.Doubted[:0], s.Disputed[:0]
}

func (s *Skews) join() {
	s.Skewed, s.Doubted, s.Disputed = Union(s.Skewed), Union(s.Doubted), Union(s.Disputed)
}

func (s *Skews) add(a clock.Agreement, r event.Range) {
	if a == clock.Skew {
		s.Skewed = append(s.Skewed, r)
	} else {
		s.Doubted = append(s.Doubted, r)
	}
}

func (s *Skews) addMisdated(v *column.View, from, to int64) {
	for _, r := range v.Misdated {
		s.Doubted = append(s.Doubted, event.Range{Lo: max(r.Lo, from), Hi: min(r.Hi, to)})
	}
}

// Skews sets s to those of two processes, within a window.
func (w *Worker) Skews(s *Skews, a, b *column.View, from, to int64) {
	s.reset()
	if !clock.Troubled(a.Hull, b.Hull, w.Trial.Epsilon) {
		return
	}
	w.covers[0], w.covers[1] = a.Covers(w.covers[0][:0], from, to), b.Covers(w.covers[1][:0], from, to)
	w.disagreements(w.covers[0], w.covers[1], from, to, func(_, _ *clock.Clock, a clock.Agreement, r event.Range) { s.add(a, r) })
	s.addMisdated(a, from, to)
	s.addMisdated(b, from, to)
	s.join()
}

// disagreements visits each two clocks that count at the same time, if that is uncertain by them.
func (w *Worker) disagreements(covers, others []column.Cover, from, to int64, visit func(x, y *clock.Clock, a clock.Agreement, r event.Range)) {
	for _, x := range covers {
		for len(others) > 0 && others[0].To <= x.From {
			others = others[1:]
		}
		for _, y := range others {
			if y.From >= x.To {
				break
			}
			a := clock.Agree(x.Clock, y.Clock, w.Trial.Epsilon)
			if x.Between || y.Between {
				a = min(a, clock.Unbounded)
			}
			if a >= clock.Unbounded {
				visit(x.Clock, y.Clock, a, event.Range{Lo: max(x.From, y.From, from), Hi: min(x.To, y.To, to)})
			}
		}
	}
}

// accused is what Blame knows of a member.
type accused struct {
	covers []column.Cover
	// suspicion covers that of its clocks.
	suspicion event.Range
	suspect   bool
}

// Blame sets some members' skews within a window. Where two have a range as a pair, it goes to the one whose
// clock is the more suspect, or to both. skews and views are indexed by member.
func (w *Worker) Blame(skews []Skews, members []int32, views []column.View, from, to int64) {
	epsilon, hulls := w.Trial.Epsilon, make([]*clock.Hull, len(members))
	for i, m := range members {
		skews[m].reset()
		hulls[i] = views[m].Hull
	}
	suspects := clock.Suspects(hulls, epsilon)
	if len(suspects) == 0 {
		return
	}
	all := make([]accused, len(members))
	for i, m := range members {
		all[i] = accused{covers: views[m].Covers(nil, from, to), suspicion: event.Range{Lo: math.MaxInt64}}
		for _, c := range all[i].covers {
			rank := c.Clock.Suspicion(epsilon)
			all[i].suspicion = event.Range{Lo: min(all[i].suspicion.Lo, rank), Hi: max(all[i].suspicion.Hi, rank)}
		}
	}
	// blameless reports whether a member's skews are all found, or none of its clocks can outrank the other's.
	blameless := func(i, other int) bool {
		found := skews[members[i]].Skewed
		return all[i].suspicion.Hi < all[other].suspicion.Lo || len(found) == 1 && found[0] == event.Range{Lo: from, Hi: to}
	}
	for _, i := range suspects {
		all[i].suspect = true
		skews[members[i]].addMisdated(&views[members[i]], from, to)
		skews[members[i]].join()
		for j := range all {
			if all[j].suspect || blameless(i, j) && blameless(j, i) || !clock.Troubled(hulls[i], hulls[j], epsilon) {
				continue
			}
			w.blamePair(&skews[members[i]], &skews[members[j]], all[i].covers, all[j].covers, from, to)
		}
	}
	for _, m := range members {
		// What is left of a doubt must not depend on the order of the search.
		if s := &skews[m]; len(s.Skewed) == 1 && s.Skewed[0] == (event.Range{Lo: from, Hi: to}) {
			s.Doubted, s.Disputed = s.Doubted[:0], s.Disputed[:0]
		}
	}
}

func (w *Worker) blamePair(a, b *Skews, coversA, coversB []column.Cover, from, to int64) {
	w.disagreements(coversA, coversB, from, to, func(x, y *clock.Clock, agreement clock.Agreement, r event.Range) {
		order := cmp.Compare(x.Suspicion(w.Trial.Epsilon), y.Suspicion(w.Trial.Epsilon))
		if order >= 0 {
			a.blame(x, agreement, r, w.Trial.Epsilon)
		}
		if order <= 0 {
			b.blame(y, agreement, r, w.Trial.Epsilon)
		}
	})
	a.join()
	b.join()
}

func (s *Skews) blame(c *clock.Clock, a clock.Agreement, r event.Range, epsilon int64) {
	if a == clock.Skew && !c.Astray(epsilon) {
		s.Disputed = append(s.Disputed, r)
	} else {
		s.add(a, r)
	}
}

// Gaps appends, in any order, a view's gaps and contested times that reach into a window, given that window's reach. Each is widened at both ends by the
// uncertainty of its dates, so it may begin before the window. The view must go back by the reach.
//
// The time before a process began is no gap, and nor is one from the label limit on, where its spans stop.
func (w *Worker) Gaps(list []event.Range, v *column.View, from, to, reach, limit int64) []event.Range {
	if v.GapUntil <= from-reach {
		return list
	}
	by := min(reach, w.Trial.Epsilon+v.Hull.Slop())
	add := func(start, stop int64) {
		if gap := (event.Range{Lo: max(start-by, v.Begin), Hi: min(stop+by, to)}); gap.Hi > max(from, gap.Lo) {
			list = append(list, gap)
		}
	}
	for _, r := range v.Contested {
		add(r.Lo, r.Hi)
	}
	if v.Lost > column.Dawn {
		// What has expired may have matched anything within reach.
		add(column.Dawn, v.Lost+reach-by)
	}
	for i, end := v.Between(from-reach, to); i < end; i++ {
		start, stop := v.Starts[i], v.Starts[i+1]
		// A gap that has only just opened may be the end of a trace.
		opened := start == stop && i == len(v.Classes)-1
		if _, known := v.State(i); known || opened || start >= limit {
			continue
		}
		if v.Ceased(i) {
			// Nothing is unknown of the time before a process's end, however that is dated.
			start += by
		}
		if start != column.Dawn || stop != v.Begin {
			add(start, stop)
		}
	}
	return list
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

// Outside yields the parts of a window that lie in none of some sorted ranges, each with whether it begins where one ends.
func Outside(ranges []event.Range, from, to int64) iter.Seq2[event.Range, bool] {
	return func(yield func(event.Range, bool) bool) {
		resumes := false
		for _, r := range ranges {
			if r.Hi < from {
				continue
			}
			if from < min(r.Lo, to) && !yield(event.Range{Lo: from, Hi: min(r.Lo, to)}, resumes) {
				return
			}
			from, resumes = r.Hi, true
		}
		if from < to {
			yield(event.Range{Lo: from, Hi: to}, resumes)
		}
	}
}

// Within reports whether any half-open range holds a label.
func Within(ranges []event.Range, label int64) bool {
	return slices.ContainsFunc(ranges, func(r event.Range) bool { return r.Lo <= label && label < r.Hi })
}

// Clip narrows an interval that is judged at a label to its events whose clocks agree with a good one.
// It reports whether any is left.
func (w *Worker) Clip(v *column.Interval, label int64, good *clock.Clock) bool {
	return w.Reader.Clip(v, label, func(c *clock.Clock) bool { return !clock.Skewed(c, good, w.Trial.Epsilon) })
}

// ClipPair clips an interval of each of two processes, if an end of one is Skewed against the start of the other.
// It reports whether both have events left. If not, their time must be uncertain.
func (w *Worker) ClipPair(a, b *column.Track, x, y *column.Interval, label int64) bool {
	if epsilon := w.Trial.Epsilon; !clock.Skewed(x.Close.Clock, y.Open.Clock, epsilon) && !clock.Skewed(y.Close.Clock, x.Open.Clock, epsilon) {
		return true
	}
	return w.Clip(x, label, cmp.Or(w.Reader.ClockAt(b, label), y.Open.Clock)) && w.Clip(y, label, cmp.Or(w.Reader.ClockAt(a, label), x.Open.Clock))
}
