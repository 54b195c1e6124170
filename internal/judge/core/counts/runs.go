package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// run is a member's part of a witness: a spell, and those up to last that go on satisfying the rule.
// Under `for`, a busy group would otherwise need a witness for each change, and no chain of those could be proven.
type run struct {
	cited
	last int64
}

// runs reports whether a run may have several spells. A sum's terms differ.
func (r *rule) runs() bool { return r.Lasts && r.Sum == "" }

func sameSpells(a, b []run) bool {
	return slices.EqualFunc(a, b, func(x, y run) bool { return x.cited == y.cited })
}

func sameMembers(a, b []run) bool {
	return slices.EqualFunc(a, b, func(x, y run) bool { return x.member == y.member })
}

func satisfies(class rules.Class) bool { return class != rules.Never && class != rules.Wild }

// extend takes a run as far as a label if it can, and returns where it ends.
func (r *rule) extend(w *worker, x *run, label int64) int64 {
	member, v := &r.Members[x.member], &w.view
	end, closed := w.Reader.End(member.Track, x.last)
	if !r.runs() || !closed || end >= label {
		return end
	}
	w.Reader.View(member.Track, member.Slot, end, label, v)
	i := int(x.last - v.First)
	for v.Starts[i+1] < label && i+1 < len(v.Classes) && satisfies(v.Classes[i+1]) {
		i++
	}
	x.last = v.First + int64(i)
	return v.Starts[i+1]
}

// runStart returns the spell at which an item's run begins, or one that began out of the reach of a label.
func (r *rule) runStart(w *worker, x *item, label int64) int64 {
	v := &w.views[x.member]
	i := int(x.spell - v.First)
	// A parting spell may lie beyond the view.
	for r.runs() && i > 0 && i < len(v.Classes) && v.Starts[i] >= label-w.reach && satisfies(v.Classes[i-1]) {
		i--
	}
	return v.First + int64(i)
}

// opening returns an item's interval as if it opened where its run does.
func (r *rule) opening(w *worker, x *item, label int64) column.Interval {
	interval, first := x.interval, r.runStart(w, x, label)
	if first < x.spell && interval.Open.Seq == interval.Seq {
		var earlier column.Interval
		w.Reader.Interval(r.Members[x.member].Track, first, &earlier)
		interval.Open = earlier.Open
	}
	return interval
}

// runIntervals is intervalsOf for runs. The timeline links a witness to the one before by their openings.
func (r *rule) runIntervals(w *worker, choice []*item, label int64) []*column.Interval {
	w.runs, w.tested, w.intervals = grown(w.runs, len(choice)), w.tested[:0], w.intervals[:0]
	for i, x := range choice {
		w.runs[i] = r.opening(w, x, label)
		w.tested, w.intervals = append(w.tested, x.interval.Open.Time), append(w.intervals, &w.runs[i])
	}
	return w.intervals
}

// preferForProof orders items of equal weight by how soon they had surely begun, so that the witness links up with the one before.
// With narrowest it orders all by the widths of their bounds, since those may prove a length that others do not.
func (r *rule) preferForProof(w *worker, items []*item, label int64, narrowest bool) {
	for _, x := range items {
		opening := r.opening(w, x, label).Open
		x.rank = opening.Time - opening.Clock.Span.Lo
		switch {
		case !opening.Clock.Orders():
			x.rank = column.Dusk
		case narrowest && !opening.Clock.Is(clock.Measured) && !opening.Clock.Is(clock.Credible):
			x.rank = 2 * w.Trial.Epsilon
		case narrowest:
			x.rank = opening.Clock.Span.Width()
		}
	}
	slices.SortStableFunc(items, func(a, b *item) int {
		if a.weight != b.weight && !narrowest {
			return cmp.Compare(b.weight, a.weight)
		}
		return cmp.Compare(a.rank, b.rank)
	})
}
