package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A member may return with intervals whose partners the registry has dropped. To raise all its pairs would have each
// read that time for itself. So the guest is in arrears instead, and is not published past them. The join reads the
// group's history once more, a window at a time, for all such guests together. It takes a slice of the group at a time,
// or one step would read back a chunk of every member.

const (
	// A window starts at leastWindow, and doubles until it has windowEvents for each guest.
	leastWindow, windowEvents = registry.StragglerWait / 8, 8
	// A doubling is abandoned if it runs into overrun times as many.
	overrun = 16
	// A slice has leastSlice guests, or as many as are in arrears.
	leastSlice = 64
)

// arrears is the time in which a guest's intervals have yet to meet those that were dropped.
type arrears struct {
	from, to int64
	// Up to label metTo, they have met those of the join's first met guests.
	metTo int64
	met   int
	// follows is that of their window.
	follows bool
}

// fallBehind notes that the open interval may overlap some that were dropped, the last of which ended at a label.
func (g *guest) fallBehind(dropped int64) {
	if j := g.rule.join; g.arrears == nil {
		g.arrears, j.lagging = &arrears{from: forever, metTo: math.MinInt64}, append(j.lagging, g)
	}
	g.arrears.from, g.arrears.to = min(g.arrears.from, max(g.open.Start, g.undecidedFrom())), dropped+g.rule.reach()
}

// owes reports whether the guest has read into its arrears.
func (g *guest) owes() bool { return g.arrears != nil && g.arrears.from <= g.label }

// catchingUp reports whether any arrears wait only for credit. The join may be nil.
func (j *join) catchingUp() bool { return j != nil && slices.ContainsFunc(j.lagging, (*guest).owes) }

// tidyLagging ends the arrears that are settled.
func (j *join) tidyLagging() {
	j.lagging = slices.DeleteFunc(j.lagging, func(g *guest) bool {
		if a := g.arrears; a != nil && (g.loose || a.from > min(a.to, g.End, j.until)) {
			g.arrears = nil
		}
		return g.arrears == nil
	})
}

// catchUp works off arrears, oldest first, for half of the rule's credit. A merge goes first, since it adds to them.
func (d *Detector) catchUp(r *rule) {
	j := r.join
	for keep := max(r.account.Credit()/2, 0); j.catchingUp() && !j.merging() && r.account.Credit() > keep; j.tidyLagging() {
		w := j.nextWindow()
		w.read()
		w.settle(d)
		r.account.Charge(w.work)
	}
}

// nextWindow goes on with the one that some slices have yet to be read for, or else begins at the oldest arrears.
func (j *join) nextWindow() *window {
	slices.SortFunc(j.lagging, func(a, b *guest) int { return a.track.Index - b.track.Index })
	w := &window{rule: j.rule, from: forever, to: -forever}
	for _, g := range j.lagging {
		if g.owes() {
			w.met = max(w.met, g.arrears.met)
		}
	}
	for _, g := range j.lagging {
		a := g.arrears
		if !g.owes() || a.met != w.met {
			continue
		}
		to := min(a.to, g.label)
		if w.met > 0 {
			to = a.metTo
		}
		if a.from < w.from {
			w.from, w.follows = a.from, a.met == 0 && a.metTo == a.from-1 || a.met > 0 && a.follows
		}
		w.owing, w.to = append(w.owing, g), max(w.to, to, a.from)
	}
	return w
}

// noteDropped follows the removal of the guest at an index.
func (j *join) noteDropped(index int) {
	for _, g := range j.lagging {
		if g.arrears != nil && index < g.arrears.met {
			g.arrears.met--
		}
	}
}

// window holds the intervals that a slice of a join's guests had between two labels, or within reach of those.
type window struct {
	rule     *rule
	from, to int64
	// owing are in arrears, and have met the guests before index met.
	owing []*guest
	met   int
	// follows says that it begins where another ended, whose chunks are likely to be in memory.
	follows bool
	// readers has those of owing, and then those of the slice.
	readers []windowReader
	// expired says that some of them are no longer kept.
	expired bool
	work    int
}

// windowReader goes through the events that one guest has absorbed.
type windowReader struct {
	*guest
	next      track.At
	intervals []registry.Interval
}

// read fills the window, and lowers its end to where that is enough work.
func (w *window) read() {
	rest, reach := w.rule.join.guests[w.met:], w.rule.reach()
	slice := rest[:min(len(rest), max(leastSlice, len(w.owing)))]
	gone := func(g *guest) bool { return g.End != forever && g.label < w.from-2*reach }
	for _, g := range slices.Concat(w.owing, slices.DeleteFunc(slices.Clone(slice), gone)) {
		if t := g.track; g.begun {
			first := t.Ready(t.LastByFar(w.from - 2*reach))
			w.readers = append(w.readers, windowReader{guest: g, next: first})
			w.expired = w.expired || first.OK() && first.Pos() > 0 && first.Label() > w.from-reach
		}
		if w.work += readWork; !w.follows && g.track.Far(w.from) {
			w.work += farWork
		}
	}
	w.met += len(slice)
	enough, events, done := windowEvents*len(w.readers), 0, w.from-1
	for length := leastWindow; done < w.to && events < enough; length *= 2 {
		to := w.from + min(length, w.to-w.from)
		for i := range w.readers {
			for r := &w.readers[i]; r.next.OK() && r.next.Pos() < r.absorbed && r.next.Label() <= to+reach+1; events++ {
				if length > leastWindow && events > overrun*enough {
					w.to = done
					return
				}
				w.work += r.step()
			}
		}
		done = to
	}
	w.to = done
}

// step takes in the next event, and returns the work.
func (r *windowReader) step() int {
	e, last := r.next, len(r.intervals)-1
	if open := last >= 0 && !r.intervals[last].Closed; !open || e.Has(track.Opens|track.Break) {
		if open {
			r.intervals[last].CloseAt(e)
		}
		if class := e.Class(&r.rule.matcher); class != never && class != wild {
			r.intervals = append(r.intervals, registry.OpenedBy(e, filedAs(r.role, class)))
		}
	}
	switch r.next = e.Next(); {
	case e.Index > 0:
		return readWork
	case r.track.Far(e.Label()):
		return readWork + farWork
	}
	return readWork + jumpWork
}

// settle has the guests in arrears meet their partners in the window.
func (w *window) settle(d *Detector) {
	j, reach := w.rule.join, w.rule.reach()
	if j.past == nil {
		j.past = registry.New()
	}
	defer j.past.Empty()
	for k, r := range w.readers {
		for i := range r.intervals {
			if r.intervals[i].CutAt(w.to + reach); k >= len(w.owing) {
				j.past.File(&r.intervals[i])
			}
		}
	}
	for _, r := range w.readers[:len(w.owing)] {
		g, intervals := r.guest, r.intervals
		a, to := g.arrears, min(w.to, g.label)
		if a.met > 0 {
			to = min(to, a.metTo)
		}
		if a.met = 0; a.from > w.to {
			continue
		}
		if w.expired {
			g.doubt(g.arrears.to)
		}
		for i := 0; i < len(intervals) && !g.pending; i++ {
			w.work += readWork
			if g.alertPartners(d, j.past, &intervals[i]) >= intervals[i].Start-reach {
				g.doubt(g.arrears.to)
			}
		}
		if a.metTo, a.met, a.follows = to, w.met, w.follows; w.met == len(j.guests) {
			a.from, a.met = to+1, 0
		}
		if g.pending {
			// Its pairs will read all of that time themselves.
			g.doubt(g.arrears.to)
			g.arrears = nil
		}
	}
}
