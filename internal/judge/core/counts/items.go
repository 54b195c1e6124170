package counts

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// worker is one core's scratch memory. Nothing in it outlasts a pass's window.
type worker struct {
	*kernel.Worker

	// seats are those that the pass can meet.
	seats []int32
	// near lists the members that have views, which are indexed by member. hull covers their clocks.
	near  []int32
	views []column.View
	hull  clock.Hull
	// sharp is the reach by those clocks alone, whoever is missing.
	reach, sharp int64
	// routes, once it is routed, has those of the viewed window whose messages may contradict offsets.
	viewed sheet
	routes []route
	routed bool

	// These are the sieve's.
	findings       []finding
	doubts         []doubt
	departures     []int64
	leavings       []int64
	retries        []int64
	covers         []column.Cover
	skews          []kernel.Skews
	ranges         []event.Range
	steps, ordered []step
	ends           []int32
	heaviest       []term
	parts          []part
	cut            cut

	// terms are those of a sheet. Once they are sorted by their starts, the first few are taken.
	// Those that are still within the reach of the label at are active, in the order of preference.
	// rows has each member's that were taken. The cut is the sheet's if it is placed.
	placed bool
	sheet  sheet
	terms  []term
	sorted bool
	taken  int
	at     int64
	active []*item
	spare  []*item
	rows   [][]term

	// floors, unless it is empty, has each member's first spell that a witness of the current candidate can have.
	floors []int64

	// These are the search's. A new round voids the marks that have the number of an old one.
	items     []*item
	intervals []*column.Interval
	// runs has the intervals of the newest witness's runs, and tested the starts of its spells.
	runs     []column.Interval
	tested   []int64
	view     column.View
	walked   map[[4]int64]trial.Result
	set      trial.Set
	starts   clock.Moments
	round    int
	chosenIn []int
}

func newWorker(shared *kernel.Worker) *worker {
	return &worker{Worker: shared, set: trial.Set{Judge: &shared.Trial}, walked: map[[4]int64]trial.Result{}}
}

// meets is how long after its end a term can meet another. The reach may be far longer, for the sake of doubts.
func (w *worker) meets() int64 { return min(w.reach, w.sharp) }

// sheet is a part of a window, whose terms are gathered at once.
type sheet struct{ from, to int64 }

// item is a term that a search may choose. Its weight is exact.
type item struct {
	term
	// interval is set if it is ready.
	interval column.Interval
	ready    bool
	// If the group's clocks are troubled, now is its member's at the candidate's label. The interval is clipped by good.
	now, good *clock.Clock
	disputed  bool
	// rank is its place in the order of preference under `for`.
	rank int64

	node, droppedIn, keptIn int
	// It surely lasted until each item began whose beginsIn is its outlastsIn.
	beginsIn, outlastsIn int
}

// turnTo makes a sheet the worker's.
func (r *rule) turnTo(w *worker, s sheet) {
	if w.sheet != s {
		r.view(w, s.from, s.to)
		r.gather(w, s.from, s.to)
		// Each visit must do this again, and sort the terms, so it may take some times as long for the rest.
		w.Turn.Allowance += int64(len(w.terms)) * int64(time.Microsecond) / 2
	}
}

// itemsAt returns those that may be in a candidate's witness, in the order of preference: the heaviest, since a sum
// cites no more than it needs, and then the oldest, which are the easiest to prove and do not depend on later events.
func (r *rule) itemsAt(w *worker, p *pass, f *finding) []*item {
	candidate, label := &f.Witness, f.From
	r.advance(w, label)
	r.noteBelied(w, label)
	w.items, w.chosenIn = w.items[:0], grown(w.chosenIn, len(r.members))
	counts := func(x *item) bool {
		return w.aboveFloor(&x.term) && p.counts(&x.term, label) && (r.Counts() || r.belongs(x.member, label, label))
	}
	w.Work.Hits += len(w.active)
	// Of equal terms, those that have ended come last, newest first.
	mixed := candidate.anchored && r.Sum != ""
	for _, x := range w.active {
		if (x.end > label || mixed) && counts(x) {
			w.items = append(w.items, x)
		}
	}
	for i := len(w.active) - 1; candidate.anchored && !mixed && i >= 0; i-- {
		if x := w.active[i]; x.end <= label && counts(x) {
			w.items = append(w.items, x)
		}
	}
	items := r.read(w, p, w.items, label)
	if r.Lasts && !candidate.anchored {
		r.preferForProof(w, items, label, f.Spare)
	}
	return items
}

// counts reports whether a term may be cited at a label. A state that came and went on a bad clock has no reading that could be.
func (p *pass) counts(t *term, label int64) bool {
	return !slices.ContainsFunc(p.members[t.member].excluded, func(r event.Range) bool {
		return r.Lo <= label && label < r.Hi || t.end <= label && r.Lo <= t.start && t.end < r.Hi
	})
}

func (w *worker) sortTerms() {
	if !w.sorted {
		slices.SortStableFunc(w.terms, func(a, b term) int { return cmp.Compare(a.start, b.start) })
		w.sorted, w.at = true, column.Dusk
	}
}

// aboveFloor reports whether the cut leaves a term a place in the current candidate's witness.
func (w *worker) aboveFloor(t *term) bool { return len(w.floors) == 0 || t.spell >= w.floors[t.member] }

// advance makes the terms within the reach of a label the active ones.
func (r *rule) advance(w *worker, label int64) {
	if w.sortTerms(); label < w.at {
		w.taken, w.spare, w.active = 0, append(w.spare, w.active...), w.active[:0]
		w.rows = grown(w.rows, len(r.members))
		for _, m := range w.near {
			w.rows[m] = w.rows[m][:0]
		}
		clear(w.walked)
	}
	w.at = label
	first := w.taken
	for ; w.taken < len(w.terms) && w.terms[w.taken].start <= label; w.taken++ {
		if t := &w.terms[w.taken]; t.end >= label-w.meets() {
			if r.Sum != "" {
				v := &w.views[t.member]
				t.weight, _ = r.weigh(w, v, int(t.spell-v.First))
			}
			w.take(*t)
		}
	}
	over := func(t *term) bool { return t.end < label-w.meets() || w.isBuried(t) }
	w.active = slices.DeleteFunc(w.active, func(x *item) bool {
		if !over(&x.term) {
			return false
		}
		w.spare = append(w.spare, x)
		return true
	})
	for _, t := range w.terms[first:w.taken] {
		if !over(&t) {
			place := sort.Search(len(w.active), func(i int) bool { return w.active[i].weight < t.weight })
			w.active = slices.Insert(w.active, place, w.newItem(t))
		}
	}
}

func (w *worker) newItem(t term) *item {
	if len(w.spare) == 0 {
		return &item{term: t}
	}
	x := w.spare[len(w.spare)-1]
	w.spare, x.term, x.ready, x.disputed = w.spare[:len(w.spare)-1], t, false, false
	return x
}

// read gives items their intervals, clipped to the events whose clocks agree with the steadiest other member's at a label.
// One that has no such event stays whole, since its member is not excluded: a wide offset may disagree even with itself.
func (r *rule) read(w *worker, p *pass, items []*item, label int64) []*item {
	troubled := clock.Troubled(&w.hull, &w.hull, w.Trial.Epsilon)
	if troubled {
		clear(w.walked)
	} else if !slices.ContainsFunc(items, func(x *item) bool { return !x.ready }) {
		return items
	}
	var best, second *clock.Clock
	steadiest := int32(-1)
	for _, x := range items {
		now := w.Reader.ClockAt(r.Members[x.member].Track, label)
		if now == nil {
			// The track has joined midway through this interval.
			w.Reader.Interval(r.Members[x.member].Track, x.spell, &x.interval)
			now, x.ready = x.interval.Open.Clock, false
		}
		x.now, x.disputed = now, troubled && kernel.Within(p.members[x.member].disputed, label)
		switch {
		case x.member == steadiest, x.disputed:
			// A disputed clock may be the wrong one, and would clip the right ones' intervals away.
		case clock.Steadier(best, now) == now:
			best, second, steadiest = now, best, x.member
		default:
			second = clock.Steadier(second, now)
		}
		if !troubled && second != nil {
			// All of them agree.
			break
		}
	}
	for _, x := range items {
		if troubled || !x.ready {
			good := best
			if x.member == steadiest {
				// A clock may move by over epsilon and still agree with all the others, so that no time is uncertain.
				good = cmp.Or(second, best)
			}
			if x.disputed {
				good = x.now
			}
			x.good = good
			r.readItem(w, x, label)
		}
	}
	return items
}

func (r *rule) readItem(w *worker, x *item, label int64) {
	w.Reader.Interval(r.Members[x.member].Track, x.spell, &x.interval)
	w.Clip(&x.interval, label, x.good)
	x.ready, x.beginsIn, x.outlastsIn = true, 0, 0
	w.Work.Hits += testHits
}

// intervalsOf returns a list that is valid until the next call.
func (w *worker) intervalsOf(items []*item) []*column.Interval {
	w.intervals = w.intervals[:0]
	for _, x := range items {
		w.intervals = append(w.intervals, &x.interval)
	}
	return w.intervals
}
