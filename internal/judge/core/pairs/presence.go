package pairs

import (
	"cmp"
	"iter"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A predicate exists while both its processes are members, and its edge is in the rule.

// terms lists, in order, the times for which an edge is in its rule. Many edges share them, and they never change.
type terms struct{ periods []period }

type period struct {
	event.Range
	// link has the edge's owner as its first process. It is nil if the rule knows nothing of the two.
	link *rules.Link
}

var always = event.Range{Lo: column.Dawn, Hi: column.Dusk}

func (t *terms) begin() int64 { return t.periods[0].Lo }
func (t *terms) last() period { return t.periods[len(t.periods)-1] }

// changesAt reports whether the edge has other values or roles from a label on. Its condition may hold on through that.
func (t *terms) changesAt(label int64) bool {
	for i := 1; i < len(t.periods); i++ {
		if t.periods[i-1].Hi == label && t.periods[i].Lo == label {
			return true
		}
	}
	return false
}

// searchedUntil returns the label up to which a member's last spell may match one that begins in its absence.
func (r *rule) searchedUntil(a *kernel.Absence) int64 {
	if a.Unlisted {
		return a.Lo
	}
	return min(a.Lo+1+clock.MostReach(r.epsilon), cmp.Or(a.Dropped, column.Dusk))
}

// awaitedUntil returns the label that an absent member's watermark will reach by itself.
func awaitedUntil(a *kernel.Absence) int64 {
	if a.Unlisted {
		return a.Lo
	}
	return a.Lo + kernel.Passing
}

// absencesFrom returns those of a member that last until a label or longer.
func (r *rule) absencesFrom(m int32, label int64) []kernel.Absence {
	away := r.Members[m].Away
	first := len(away)
	for first > 0 && away[first-1].Hi >= label {
		first--
	}
	return away[first:]
}

// stays yields the times for which a process is a member, as far as they touch a window.
func (r *rule) stays(m int32, from, to int64) iter.Seq[event.Range] {
	return func(yield func(event.Range) bool) {
		all, later := r.Members[m].Away, r.absencesFrom(m, from)
		stay := event.Range{Lo: r.Marks[m].Begin}
		if n := len(all) - len(later); n > 0 {
			stay.Lo = max(stay.Lo, all[n-1].Hi)
		}
		for _, absence := range later {
			stay.Hi = absence.Lo
			if stay.Lo > to || stay.Hi >= max(from, stay.Lo) && !yield(stay) {
				return
			}
			stay.Lo = max(stay.Lo, absence.Hi)
		}
		if stay.Lo <= to && stay.Lo < column.Dusk {
			yield(event.Range{Lo: stay.Lo, Hi: column.Dusk})
		}
	}
}

// appendUnsearched adds the parts of a member's absences, from a label on, in which none of its candidates can lie.
func (r *rule) appendUnsearched(list []event.Range, m int32, from int64) []event.Range {
	for _, absence := range r.absencesFrom(m, from) {
		list = append(list, event.Range{Lo: r.searchedUntil(&absence), Hi: absence.Hi})
	}
	return list
}

// searchWindow searches the parts of a window in which an edge can have candidates.
func (r *rule) searchWindow(w *worker, e *edge, from, to int64) {
	begin := max(r.begin(e), r.forgotten)
	if p := &e.terms.periods[0]; r.unbroken(e, from) && p.Lo <= from {
		r.search(w, e, p.link, event.Range{Lo: from, Hi: to}, from == p.Lo || from == begin)
		return
	}
	w.ranges = kernel.Union(r.appendUnsearched(r.appendUnsearched(w.ranges[:0], e.owner, from), e.partner, from))
	for _, p := range e.terms.periods {
		for part, resumes := range kernel.Outside(w.ranges, max(from, p.Lo), min(to, p.Hi)) {
			r.search(w, e, p.link, part, resumes || part.Lo == p.Lo || part.Lo == begin)
			if w.cut < column.Dusk {
				return
			}
		}
	}
}

// unbroken reports whether an edge has one period, which has no end, and no absence from a label on.
func (r *rule) unbroken(e *edge, from int64) bool {
	return e.terms.periods[0].Hi == column.Dusk && len(r.absencesFrom(e.owner, from))+len(r.absencesFrom(e.partner, from)) == 0
}

// findAbsences adds the times within a window at which a predicate does not exist.
func (r *rule) findAbsences(w *worker, e *edge, from, to int64) {
	if r.unbroken(e, from) {
		return
	}
	w.ranges = w.ranges[:0]
	for _, m := range [...]int32{e.owner, e.partner} {
		for _, absence := range r.absencesFrom(m, from) {
			w.ranges = append(w.ranges, event.Range{Lo: absence.Lo, Hi: absence.Hi})
		}
	}
	for i, p := range e.terms.periods {
		if i+1 < len(e.terms.periods) {
			w.ranges = append(w.ranges, event.Range{Lo: p.Hi, Hi: e.terms.periods[i+1].Lo})
		} else if p.Hi < column.Dusk {
			w.ranges = append(w.ranges, event.Range{Lo: p.Hi, Hi: column.Dusk})
		}
	}
	// An empty absence still ends the predicate, which then begins again.
	for _, absence := range w.ranges {
		if absence.Lo >= to || absence.Hi <= from && absence.Lo < from {
			continue
		}
		earlier := func(other event.Range) bool { return other.Lo < absence.Lo && absence.Lo <= other.Hi }
		ends := absence.Lo >= from && absence.Lo > r.begin(e) && !slices.ContainsFunc(w.ranges, earlier)
		w.findings = append(w.findings, finding{From: max(absence.Lo, from), To: min(absence.Hi, to), Away: true, Ends: ends, Adjoins: e.terms.changesAt(absence.Lo)})
	}
}

// appendGaps adds a member's gaps that reach into a window. The time for which it is away is none.
func (r *rule) appendGaps(w *kernel.Worker, list []event.Range, m int32, v *column.View, window event.Range, reach int64) []event.Range {
	if v.GapUntil <= window.Lo-reach {
		return list
	}
	for stay := range r.stays(m, window.Lo, window.Hi) {
		during, skip := *v, v.At(stay.Lo)
		during.First, during.Starts, during.Classes, during.Begin = v.First+int64(skip), v.Starts[skip:], v.Classes[skip:], stay.Lo
		list = w.Gaps(list, &during, window.Lo, min(window.Hi, stay.Hi), reach, min(stay.Hi, r.Marks[m].Limit))
	}
	return list
}
