package pairs

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// edge is one predicate. Only one task of a step may write to it.
type edge struct {
	// Visits of one owner's edges in a row share an index of its spells.
	owner, partner int32
	// flipped says that the partner is the predicate's first process.
	flipped bool
	terms   *terms
	basis   basis
	// line is nil while the pair is quiet, and before its first window.
	line *line
}

// basis has the labels up to which clear time rests on the declared epsilon, and on reported offsets.
type basis struct{ declared, reported int64 }

var measured = basis{column.Dawn, column.Dawn}

// note takes in the clocks of a window.
func (b *basis) note(clocks *clock.Meeting, to int64) {
	switch {
	case clocks.Confirmed():
	case clocks.Reported():
		b.reported = to
	default:
		b.declared = to
	}
}

func (b *basis) include(o basis) {
	b.declared, b.reported = max(b.declared, o.declared), max(b.reported, o.reported)
}

// line is the timeline of a pair that is not quiet.
type line struct {
	progress
	// clear says that its newest verdict, if it has any, is a clear span. If that is its last, it ended at endedAt, or else that is Dusk.
	clear     bool
	endedAt   int64
	predicate *verdict.Predicate
	timeline.Line[witness]
}

// progress is all that a visit reads of a line, if it finds nothing.
type progress struct {
	// seen is the label up to which it has had its findings, and reach that of the newest window that was searched.
	seen, reach int64
	// turn, unless it is 0, is the first of the owner's spells that has yet to meet those which begin at seen.
	turn int64
	// tail is nil unless it has been searched past its members' marks.
	tail *tail
	// flushed is how far it could publish when it last ran.
	flushed int64
	// busy, waits, wait and foldEnds are copies of the timeline's.
	busy, waits bool
	wait        timeline.Wait
	foldEnds    int64
	// owes says that it has yet to be searched from seen to its members' marks. It then counts as one that waits.
	// It rests if it chose that, in a storm. Its members then move on.
	owes, rests bool
	// listed says that its group has it among those that wait.
	listed bool
}

// inArrears reports whether it must be searched in the next step.
func (l *line) inArrears() bool { return l.owes && !l.rests }

func (l *line) refresh() {
	l.busy, l.waits, l.wait, l.foldEnds = l.Busy() || l.owes, l.Waits() || l.owes, l.Wait(), l.FoldEnds()
}

func (r *rule) predicateOf(e *edge) *verdict.Predicate {
	names := []string{r.Members[e.owner].Track.Name, r.Members[e.partner].Track.Name}
	if e.flipped {
		slices.Reverse(names)
	}
	return r.NewPredicate(names)
}

// begin returns the label at which a predicate first exists.
func (r *rule) begin(e *edge) int64 {
	return max(r.Marks[e.owner].Begin, r.Marks[e.partner].Begin, e.terms.begin())
}

// limit returns the label at which a predicate's spans stop.
func (r *rule) limit(e *edge) int64 { return min(r.Marks[e.owner].Limit, r.Marks[e.partner].Limit) }

func (r *rule) hasWindow(e *edge) bool {
	from, to := r.window(e.owner, e.partner)
	return from < to
}

// find sets w.findings to those of an edge's window, as far as the label upTo. It may leave out violations before absorbs.
func (r *rule) find(w *worker, e *edge, absorbs, upTo int64) {
	w.forget()
	from, marks := r.window(e.owner, e.partner)
	to := marks
	if r.hasTail(e.owner, e.partner) {
		_, to = r.windowWithTail(e.owner, e.partner)
	}
	if w.absorbs = absorbs; e.line != nil && e.line.owes {
		if from = e.line.searched(); e.line.Yielded() {
			upTo = min(upTo, from)
		}
	}
	if from = max(from, r.forgotten); from < min(to, upTo) {
		r.searchWindow(w, e, from, min(to, upTo))
	}
	if upTo < to {
		w.cut = min(w.cut, upTo)
	}
	if w.trimmed = to > marks || e.line != nil && e.line.tail != nil; w.trimmed {
		r.trimTail(w, e, marks)
	}
}

// forget drops what the worker has found for the edge before.
func (w *worker) forget() {
	w.findings, w.reach, w.cut, w.ahead, w.trimmed = w.findings[:0], 0, column.Dusk, column.Dawn, false
}

// raise gives an edge a timeline, which takes over where its quiet spans have reached.
func (r *rule) raise(e *edge) {
	// A member that has left counts as published as soon as it moves, but the timeline must hear of this window's absence.
	from, _ := r.window(e.owner, e.partner)
	cursor := max(r.begin(e), min(r.seats[e.owner].published, r.seats[e.partner].published, from))
	e.line = &line{progress: progress{seen: cursor, flushed: cursor}, clear: true, endedAt: column.Dusk, predicate: r.predicateOf(e)}
	e.line.Reset(cursor)
}

// publish hands w.findings to an edge's timeline, with the absences since it last had any.
func (r *rule) publish(w *worker, e *edge) {
	l, limit, marks := e.line, r.limit(e), min(r.Marks[e.owner].New, r.Marks[e.partner].New)
	to := max(l.seen, min(marks, w.cut), w.ahead)
	if !l.Yielded() {
		r.findAbsences(w, e, l.seen, to)
	}
	if w.reach > 0 {
		l.reach, l.turn = w.reach, w.turn
	}
	// A line that waits for something else has nothing to do with a window but to note how far it goes.
	due := l.waits && l.wait.Over(r.Env.Now(), &r.Terms) || l.busy && (!l.waits || l.wait.ForWindow()) && to > l.seen
	crosses := to > l.seen && (to >= limit || timeline.Settled(to, l.reach) > l.flushed) || to > l.flushed && r.pausesAt(e, to)
	due = due || l.owes || w.cut < column.Dusk || l.busy && r.Stretches && r.hasTail(e.owner, e.partner)
	l.seen, l.owes, l.rests = to, w.cut < column.Dusk, false
	l.noteTail(w, marks)
	if len(w.findings) == 0 && !due && !crosses {
		return
	}
	for i := 1; i < len(w.findings); i++ {
		if x, y := &w.findings[i-1], &w.findings[i]; x.From >= y.From && compareFindings(*x, *y) > 0 {
			slices.SortFunc(w.findings, compareFindings)
			break
		}
	}
	r.run(w, e, w.findings)
}

// run has an edge's timeline take some findings, which must be the last before line.seen.
func (r *rule) run(w *worker, e *edge, findings []finding) {
	t, l := &w.Turn, e.line
	t.Predicate, t.To, t.Limit, t.Reach, t.Now = l.predicate, l.seen, r.limit(e), l.reach, r.Env.Now()
	t.Rest = min(r.Rest(e.owner, l.seen), r.Rest(e.partner, l.seen))
	t.Paused, t.Owes, t.Searched = r.pausesAt(e, l.seen), l.owes, column.Dawn
	if !l.owes && r.hasTail(e.owner, e.partner) {
		_, t.Searched = r.windowWithTail(e.owner, e.partner)
	}
	t.Saved = min(r.Env.Watermark(r.Members[e.owner].Process), r.Env.Watermark(r.Members[e.partner].Process))
	t.Declared, t.Reported = e.basis.declared, e.basis.reported
	t.Allowance = max(kernel.Allowance/(kernel.Slice/max(r.Pace, 1)), 1)
	first := len(t.Out.Verdicts)
	if l.Run(t, r.courtOf(w, e), findings); l.Yielded() {
		l.owes, l.rests = true, false
	}
	if l.flushed = timeline.Settled(l.seen, l.reach); t.Paused {
		l.flushed = l.seen
	}
	l.refresh()
	l.noteNewest(t.Out.Verdicts[first:])
}

func (r *rule) pausesAt(e *edge, label int64) bool {
	return r.PausesAt(e.owner, label) || r.PausesAt(e.partner, label)
}

func (l *line) noteNewest(verdicts []verdict.Verdict) {
	for i := len(verdicts) - 1; i >= 0; i-- {
		if v := &verdicts[i]; v.Predicate == l.predicate {
			l.clear, l.endedAt = v.Status == verdict.Clear, column.Dusk
			if v.Ended {
				l.endedAt = v.To
			}
			return
		}
	}
}

// compareFindings puts, at one label, absences before doubts, and doubts before candidates.
func compareFindings(x, y finding) int {
	if x.From != y.From {
		return cmp.Compare(x.From, y.From)
	}
	rank := func(f *finding) int {
		switch {
		case f.Away:
			return 0
		case f.Overrides:
			return 1
		case f.Reason != verdict.None:
			return 1 + int(f.Reason)
		}
		return 2 + int(verdict.Relay)
	}
	return cmp.Or(cmp.Compare(rank(&x), rank(&y)), cmp.Compare(x.Witness.a, y.Witness.a), cmp.Compare(x.Witness.b, y.Witness.b),
		cmp.Compare(x.To, y.To), cmp.Compare(x.Message, y.Message))
}

// mayQuieten reports whether the sweep after this one can go on where an edge's timeline has stopped.
// Readers that follow a predicate skip quiet spans, so its own must have left it clear, or ended it.
func (r *rule) mayQuieten(e *edge) bool {
	l, cursor := e.line, min(r.seats[e.owner].settled, r.seats[e.partner].settled)
	if r.Finished && !l.clear && l.endedAt == column.Dusk {
		// A violation may be dated just after the last event of a trace, where a sweep would put the pair's end.
		return false
	}
	if l.tail != nil && l.seen > r.forgotten {
		// A return would find the tail's matches again.
		return false
	}
	for range r.together(e, event.Range{Lo: l.endedAt, Hi: cursor}) {
		// It has begun again, and has yet to publish any of that.
		return false
	}
	return !l.busy && (cursor >= min(l.seen, r.limit(e)) || cursor > l.endedAt || l.clear && l.endedAt == column.Dusk && l.Idle(cursor))
}
