package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A member's last state may match one that a partner begins just after, and no window comes to that unless the member returns.
// So once it has been waited for, its pairs are searched past its mark. That time is their tail.
//
// The mark stays, so a late return is judged in windows like any other events. Only a pair whose tail had a match has
// published any of that time. What it finds there later is raised to that match's date, which its own clocks allow.

// tail is the state of a line that has run ahead of its members' marks.
type tail struct {
	// searched is where the search goes on while the line owes.
	searched int64
	// had has the newest spells among the matches of finished searches. has includes the search that is going on.
	had, has witness
}

// beyond returns how far a member can be searched, given its mark.
func (r *rule) beyond(m int32, mark int64) int64 {
	if !r.Passed.Has(m) || mark < r.Env.Watermark(r.Members[m].Process) {
		return mark
	}
	return max(mark, r.Members[m].Track.Reached()+1+clock.MostReach(r.epsilon))
}

func (r *rule) hasTail(x, y int32) bool { return r.Passed.Has(x) || r.Passed.Has(y) }

// windowWithTail is window, with the part of two members' tail that this step adds.
func (r *rule) windowWithTail(x, y int32) (from, to int64) {
	a, b := &r.Marks[x], &r.Marks[y]
	return max(min(r.beyond(x, a.Old), r.beyond(y, b.Old)), a.Begin, b.Begin), min(r.beyond(x, a.New), r.beyond(y, b.New))
}

// searched returns the label from which a line that owes is searched.
func (l *line) searched() int64 {
	if l.tail != nil {
		return l.tail.searched
	}
	return l.seen
}

// trimTail keeps the findings up to the last new match past the marks, and sets w.ahead to just after that.
func (r *rule) trimTail(w *worker, e *edge, marks int64) {
	seen := int64(column.Dawn)
	if w.tail = (tail{had: witness{a: -1, b: -1}, has: witness{a: -1, b: -1}}); e.line != nil && e.line.tail != nil {
		w.tail, seen = *e.line.tail, e.line.seen
	}
	isMatch := func(f *finding) bool { return f.Reason == verdict.None }
	w.findings = slices.DeleteFunc(w.findings, func(f finding) bool {
		return isMatch(&f) && f.From < seen && f.Witness.a <= w.tail.had.a && f.Witness.b <= w.tail.had.b
	})
	for i := range w.findings {
		f := &w.findings[i]
		if !isMatch(f) || seen <= f.From && f.From < marks {
			continue
		}
		if result, _ := r.courtOf(w, e).Try(f, false); result.Kind == trial.Refuted {
			f.From = column.Dusk
			continue
		}
		if f.From >= marks {
			w.tail.has.a, w.tail.has.b = max(w.tail.has.a, f.Witness.a), max(w.tail.has.b, f.Witness.b)
		}
		f.From = max(f.From, seen)
		w.ahead = max(w.ahead, f.From+1)
	}
	end := max(marks, seen, w.ahead)
	w.findings = slices.DeleteFunc(w.findings, func(f finding) bool { return f.From >= end })
	for i := range w.findings {
		w.findings[i].To = min(w.findings[i].To, end)
	}
	unknown := func(m int32) bool { return r.Marks[m].New == marks && r.Passed.Has(m) && r.Members[m].Absent() == nil }
	if w.ahead > marks && (unknown(e.owner) || unknown(e.partner)) {
		w.findings = append(w.findings, finding{From: marks, To: w.ahead, Reason: verdict.Gap})
	}
}

// noteTail keeps what a line must know after a search, for as long as it is ahead of the marks.
func (l *line) noteTail(w *worker, marks int64) {
	switch {
	case !w.trimmed:
		if l.tail != nil {
			l.tail.searched = marks
		}
	case w.cut < column.Dusk:
		w.tail.searched = w.cut
		l.tail = new(w.tail)
	case l.seen > marks:
		w.tail.searched, w.tail.had = marks, w.tail.has
		l.tail = new(w.tail)
	default:
		l.tail = nil
	}
}
