package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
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
// For a spare it orders all so, since the first of them may prove a length that others do not.
func (r *rule) preferForProof(w *worker, items []*item, label int64, spare bool) {
	for _, x := range items {
		opening := r.opening(w, x, label).Open
		x.rank = w.truly(&opening).Hi
	}
	slices.SortStableFunc(items, func(a, b *item) int {
		if a.weight != b.weight && !spare {
			return cmp.Compare(b.weight, a.weight)
		}
		return cmp.Compare(a.rank, b.rank)
	})
}

// truly is about when an event happened, for a choice among several. No proof rests on it.
func (w *worker) truly(p *column.Point) event.Range {
	switch c := p.Clock; {
	case c.Is(clock.Measured), c.Is(clock.Credible):
		return event.Range{Lo: p.Time - c.Span.Hi, Hi: p.Time - c.Span.Lo}
	case c.Orders():
		return event.Range{Lo: p.Time - w.Trial.Epsilon, Hi: p.Time + w.Trial.Epsilon}
	}
	return event.Range{Lo: column.Dawn, Hi: column.Dusk}
}

// Heir puts, in place of a small group's witness that has ended, the runs that had surely begun by then and surely last longest.
// Which those are shows only afterwards. It reports whether they outlast it, by what is known up to a label.
func (c *court) Heir(w *witness, label int64) bool {
	r := c.rule
	if r.large(c.pass) || c.pass.late {
		return false
	}
	var last column.Interval
	lasts := func(x *run) int64 {
		if r.extend(c.worker, x, label) >= label {
			return column.Dusk
		}
		c.Reader.Interval(r.Members[x.member].Track, x.last, &last)
		return c.truly(&last.Close).Lo
	}
	at, _ := c.End(w)
	surely := int64(column.Dusk)
	for _, x := range w.cut {
		surely = min(surely, lasts(&x))
	}
	r.turnTo(c.worker, sheet{at, at + 1})
	items := c.withoutOwed(r.itemsAt(c.worker, c.pass, &finding{From: at, Witness: witness{anchored: true}}), at)
	items = slices.DeleteFunc(items, func(x *item) bool {
		if x.rank = lasts(&run{x.cited, x.spell}); x.rank <= surely || x.disputed {
			return true
		}
		if i := slices.IndexFunc(w.cut, func(y run) bool { return y.member == x.member }); i >= 0 && x.spell <= w.cut[i].last {
			return false
		}
		opening := r.opening(c.worker, x, at)
		return slices.ContainsFunc(w.cut, func(y run) bool {
			c.Work.Trials++
			c.Reader.Interval(r.Members[y.member].Track, y.last, &last)
			return y.member != x.member && c.Trial.Lasted(&last, &opening, true).Kind != trial.Proven || y.member == x.member && x.spell > y.last+1
		})
	})
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(b.rank, a.rank) })
	choice := (&search{worker: c.worker, need: r.need}).choose(items)
	if choice == nil {
		return false
	}
	*w = witness{from: at, until: column.Dusk, known: true}
	for _, x := range choice {
		w.cut = append(w.cut, run{x.cited, x.spell})
	}
	return true
}
