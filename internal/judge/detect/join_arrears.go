package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/registry"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// A member may return with intervals whose partners the registry has dropped. To raise all its pairs would have each
// read that time for itself. So the guest is in arrears instead, and is not published past them. The join reads the
// group's history once more, a window at a time, for all such guests together.

const (
	// A window starts at leastWindow, and doubles until it has windowEvents for each guest.
	leastWindow, windowEvents = registry.StragglerWait / 8, 8
	// A doubling is abandoned if it runs into overrun times as many.
	overrun = 16
)

// arrears is the time in which a guest's intervals have yet to meet those that were dropped.
type arrears struct{ from, to int64 }

// fallBehind notes that the open interval may overlap some that were dropped, the last of which ended at a label.
func (g *guest) fallBehind(dropped int64) {
	if j := g.rule.join; g.arrears == nil {
		g.arrears, j.lagging = &arrears{from: forever}, append(j.lagging, g)
	}
	*g.arrears = arrears{min(g.arrears.from, max(g.open.Start, g.To)), dropped + g.rule.reach()}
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
		w := window{rule: r, from: forever, to: -forever}
		for _, g := range j.lagging {
			if g.owes() {
				w.from, w.to = min(w.from, g.arrears.from), max(w.to, min(g.arrears.to, g.label), g.arrears.from)
			}
		}
		w.read()
		slices.SortFunc(j.lagging, func(a, b *guest) int { return a.track.Index - b.track.Index })
		w.settle(d)
		r.account.Charge(w.work)
	}
}

// window holds the intervals that a join's guests had between two labels, or within reach of those.
type window struct {
	rule     *rule
	from, to int64
	readers  []windowReader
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
	guests, reach := w.rule.join.guests, w.rule.reach()
	for _, g := range guests {
		if t := g.track; g.begun {
			first := t.Ready(t.LastByFar(w.from - 2*reach))
			w.readers = append(w.readers, windowReader{guest: g, next: first})
			w.expired = w.expired || first.OK() && first.Pos() > 0 && first.Label() > w.from-reach
		}
	}
	w.work = readWork * len(guests)
	enough, events, done := windowEvents*len(guests), 0, w.from-1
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
	if r.next = e.Next(); e.Index == 0 {
		return readWork + jumpWork
	}
	return readWork
}

// settle has the guests in arrears meet their partners in the window.
func (w *window) settle(d *Detector) {
	j, reach := w.rule.join, w.rule.reach()
	if j.past == nil {
		j.past = registry.New()
	}
	defer j.past.Empty()
	owed := map[*guest][]registry.Interval{}
	for _, r := range w.readers {
		for i := range r.intervals {
			r.intervals[i].CutAt(w.to + reach)
			j.past.File(&r.intervals[i])
		}
		if r.owes() && r.arrears.from <= w.to {
			owed[r.guest] = r.intervals
		}
	}
	for _, g := range j.lagging {
		intervals, owes := owed[g]
		if !owes {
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
		if g.arrears.from = min(w.to, g.label) + 1; g.pending {
			// Its pairs will read all of that time themselves.
			g.doubt(g.arrears.to)
			g.arrears = nil
		}
	}
}
