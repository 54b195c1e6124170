package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/antichain"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// cited is a member's spell.
type cited struct {
	member int32
	spell  int64
}

// witness says where to look for one, and then what was found.
type witness struct {
	// It must have the anchor, which is its latest spell. With no anchor, all its spells must be in force.
	anchor cited
	debtor int32
	reach  int64
	// skews has the times at which each member does not count.
	skews [][]event.Range
	cut   []cited
}

// wideCourt seeks the witnesses of one docket.
type wideCourt struct {
	*worker
	rule   *wideRule
	docket *docket

	// These run side by side, an entry for each spell that may be in the witness.
	items     []antichain.Item
	spells    []cited
	intervals []column.Interval
	results   map[[2]int]trial.Result
	// pending is an event that may improve the result of some test.
	pending cause.Need
}

// Try prefers a proven witness to one that is not, and that to one which depends on a relay.
func (c *wideCourt) Try(f *timeline.Finding[witness], patient bool) (trial.Result, []*column.Interval) {
	w, late := &f.Witness, f.Late
	covered := c.docket.line.Covered() > f.From && !late
	if w.anchor.member < 0 {
		// A witness that does not overlap covers its own start, and says nothing of those in force.
		covered = covered && c.docket.line.Covered() > f.From+1
	}
	if provenTo, _ := c.End(&c.docket.proven); covered && (w.anchor.member < 0 || provenTo > f.From) {
		return trial.Result{Kind: trial.Refuted}, nil
	}
	c.Work.Trials++
	c.gather(w, f.From)
	for _, least := range []trial.Kind{trial.Proven, trial.Possible, trial.TooShort} {
		c.pending = cause.Need{}
		choice, found := c.search(w, least)
		if !found {
			if patient && !c.pending.Met() {
				return trial.Result{Kind: trial.Unproven, Need: c.pending}, nil
			}
			if covered {
				break
			}
			continue
		}
		result, intervals := c.accept(w, choice)
		if result.Kind == trial.TooShort && c.rule.Counts() {
			// A count must not stay waiting for one member.
			result.Kind = trial.Relayed
		}
		switch {
		case late && result.Kind >= trial.Possible:
			// Candidates of one moment may have waited for the same witness.
			if slices.Equal(w.cut, c.docket.late.cut) {
				return trial.Result{Kind: trial.Refuted}, nil
			}
			c.docket.late = *w
		case result.Kind == trial.Proven:
			c.docket.proven = *w
		}
		return result, intervals
	}
	return trial.Result{Kind: trial.Refuted}, nil
}

// gather lists the spells that add to the total at a label.
func (c *wideCourt) gather(w *witness, label int64) {
	c.items, c.spells, c.intervals, c.results = c.items[:0], c.spells[:0], c.intervals[:0], map[[2]int]trial.Result{}
	from := label - w.reach
	if w.anchor.member < 0 {
		from = label + 1
	}
	// Readings count if their clocks agree with the narrowest one of the moment.
	var good *clock.Clock
	c.ids = c.ids[:0]
	for m, member := range c.rule.Members {
		if member.Track.Begin <= label && !kernel.Within(w.skews[m], label) {
			good = clock.Steadier(good, c.Reader.ClockAt(member.Track, label))
			c.ids = append(c.ids, int32(m))
		}
	}
	for _, m := range c.ids {
		member := &c.rule.Members[m]
		c.Reader.View(member.Track, member.Slot, from, label+1, &c.a)
		for i, end := c.a.Between(from, label+1); i < end; i++ {
			weight, _, _ := c.rule.weigh(c.worker, &c.a, i)
			if weight == 0 || c.a.Starts[i+1] < from {
				continue
			}
			var interval column.Interval
			if c.Reader.Interval(member.Track, c.a.First+int64(i), &interval); c.Clip(member.Track, &interval, label, good) {
				c.items = append(c.items, antichain.Item{ID: len(c.items), Owner: int(m), Weight: weight, End: c.a.Starts[i+1]})
				c.spells, c.intervals = append(c.spells, cited{m, c.a.First + int64(i)}), append(c.intervals, interval)
			}
		}
	}
}

// lasted tests two of the gathered spells.
func (c *wideCourt) lasted(x, y int) trial.Result {
	if c.spells[x].member == c.spells[y].member {
		if x < y {
			return trial.Result{Kind: trial.Refuted}
		}
		return trial.Result{Kind: trial.Proven}
	}
	r, known := c.results[[2]int{x, y}]
	if !known {
		walks := c.Trial.Walker.Walks
		if r = c.Trial.Lasted(&c.intervals[x], &c.intervals[y], true); c.Trial.Walker.Walks > walks {
			c.results[[2]int{x, y}] = r
		}
	}
	return r
}

// search finds spells that weigh enough, of which each two have at least the given result.
func (c *wideCourt) search(w *witness, least trial.Kind) ([]antichain.Item, bool) {
	s := antichain.Search{Recent: true, Precedes: func(end, start int) bool {
		r := c.lasted(end, start)
		if r.Kind < least && c.pending.Met() {
			c.pending = r.Need
		}
		return r.Kind < least
	}}
	// with takes one of the items that a test selects, and goes on with those that it allows.
	var with func(items []antichain.Item, need int64, musts ...func(cited) bool) ([]antichain.Item, bool)
	with = func(items []antichain.Item, need int64, musts ...func(cited) bool) ([]antichain.Item, bool) {
		if s.Need = need; len(musts) == 0 && least == trial.TooShort {
			return s.Heaviest(slices.Clone(items))
		} else if len(musts) == 0 {
			return s.Pairwise(slices.Clone(items))
		}
		for _, kept := range slices.Backward(items) {
			if need > 0 && musts[0](c.spells[kept.ID]) {
				if rest, found := with(s.Beside(kept, items, need-kept.Weight), need-kept.Weight, musts[1:]...); found {
					return append(rest, kept), true
				}
			}
		}
		return nil, false
	}
	var musts []func(cited) bool
	if w.anchor.member >= 0 {
		musts = append(musts, func(x cited) bool { return x == w.anchor })
	}
	if w.debtor >= 0 && w.debtor != w.anchor.member {
		musts = append(musts, func(x cited) bool { return x.member == w.debtor })
	}
	return with(c.items, c.rule.need(), musts...)
}

// accept completes a witness, and returns the least result of its pairs.
func (c *wideCourt) accept(w *witness, choice []antichain.Item) (worst trial.Result, intervals []*column.Interval) {
	rank := func(item antichain.Item) int {
		return slices.Index(c.rule.Processes, c.rule.Members[item.Owner].Track.Name)
	}
	slices.SortFunc(choice, func(a, b antichain.Item) int { return cmp.Compare(rank(a), rank(b)) })
	worst, w.cut = trial.Result{Kind: trial.Proven}, nil
	for _, x := range choice {
		w.cut, intervals = append(w.cut, c.spells[x.ID]), append(intervals, &c.intervals[x.ID])
		for _, y := range choice {
			if r := c.lasted(x.ID, y.ID); r.Worse(worst) {
				worst = r
			}
		}
	}
	return worst, intervals
}

func (c *wideCourt) End(w *witness) (label int64, grows bool) {
	if len(w.cut) == 0 {
		return column.Dawn, false
	}
	label = column.Dusk
	for _, x := range w.cut {
		if end, closed := c.Reader.End(c.rule.Members[x.member].Track, x.spell); end < label || end == label && closed {
			label, grows = end, !closed
		}
	}
	return label, grows
}

// worker is one core's scratch memory for counts.
type worker struct {
	*kernel.Worker
	a   column.View
	ids []int32
}

func newWorker(shared *kernel.Worker) *worker { return &worker{Worker: shared} }

func (c *wideCourt) Parts(w *witness, parts []timeline.Part) []timeline.Part {
	for _, x := range w.cut {
		parts = append(parts, timeline.Part{Track: c.rule.Members[x.member].Track, First: x.spell, Last: x.spell})
	}
	return parts
}
