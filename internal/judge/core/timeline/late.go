package timeline

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// lateLine holds the candidates whose wait for one process ran out. They leave it in order, so its predicate has one too.
type lateLine[W any] struct {
	predicate *verdict.Predicate
	queue     []Finding[W]
}

// relay names the process whose event a candidate lacks. It may be a member, whose open interval is too short so far.
func (f *Finding[W]) relay() string { return f.wait.Need.Stream.Process }

// postpone publishes that a candidate is undecided, and keeps it to be tried again.
func (l *Line[W]) postpone(t *Turn, f *Finding[W], intervals []*column.Interval) {
	describeDoubt(t, t.Out.add(nil, verdict.Uncertain, f.From, f.From+1), f, intervals)
	l.postponeKept(t, f, t.Out.takeBack())
}

func describeDoubt[W any](t *Turn, v *verdict.Verdict, f *Finding[W], intervals []*column.Interval) {
	v.Reason, v.Message = verdict.Relay, f.relay()
	if !t.scarce(f.From) {
		t.Out.cite(v, intervals)
	}
}

func (l *Line[W]) postponeKept(t *Turn, f *Finding[W], kept *verdict.Verdict) {
	if !t.Late {
		l.put(t, kept)
		l.cursor = max(l.cursor, kept.To)
	}
	l.hold(t, l.predicate(t.Predicate), f)
}

// hold keeps a candidate under the name PARENT/via/RELAY, unless its relay's event can no longer be saved.
func (l *Line[W]) hold(t *Turn, parent *verdict.Predicate, f *Finding[W]) {
	if f.wait.Need.Stream.Saved < f.wait.Need.Seq && (f.wait.Need.Met() || t.Terms.Finished) {
		return
	}
	rule := t.Terms.Via(parent.Rule, f.relay())
	i := slices.IndexFunc(l.late, func(late *lateLine[W]) bool {
		return late.predicate.Rule == rule && slices.Equal(late.predicate.Processes, parent.Processes)
	})
	if i < 0 {
		i = len(l.late)
		l.late = append(l.late, &lateLine[W]{predicate: Named(rule, parent.Processes, parent.Epsilon)})
	}
	held := *f
	held.Late, held.due = true, t.Now+t.Terms.MaxSilence
	l.late[i].queue = append(l.late[i].queue, held)
}

// Holds reports whether a candidate of a label waits for a relay.
func (l *Line[W]) Holds(label int64) bool {
	return slices.ContainsFunc(l.late, func(late *lateLine[W]) bool {
		i := sort.Search(len(late.queue), func(i int) bool { return late.queue[i].From >= label })
		return i < len(late.queue) && late.queue[i].From == label
	})
}

// runLate tries again the candidates whose relays have come, and gives up those whose relays have been silent for too long.
func (l *Line[W]) runLate(t *Turn, c Court[W]) {
	for i := 0; i < len(l.late); i++ { //nolint:intrange // hold appends to the list.
		late := l.late[i]
		for len(late.queue) > 0 && l.retry(t, c, late.predicate, &late.queue[0]) {
			if late.queue = late.queue[1:]; len(late.queue) > 0 && l.yields(t) {
				break
			}
		}
	}
	l.late = slices.DeleteFunc(l.late, func(late *lateLine[W]) bool { return len(late.queue) == 0 })
}

// retry reports whether a held candidate is done with. One that now lacks another relay moves to a longer name.
func (l *Line[W]) retry(t *Turn, c Court[W], p *verdict.Predicate, f *Finding[W]) bool {
	over := !t.patient(f.due) || f.From < t.Terms.Abandoned
	if !f.wait.Need.Met() {
		return over
	}
	relay := f.relay()
	if mark, behind := t.Terms.Backlogs[relay]; behind && mark < f.From && !over {
		// The relay's own pairs are about to read the same pages back. To run ahead of them would read all twice.
		return false
	}
	result, intervals := c.Try(f, false)
	f.wait = result
	switch {
	case result.Kind >= trial.Possible:
		v := t.Out.add(p, verdict.Violated, f.From, 0)
		describe(t, c, v, f, intervals)
		// The witness of a stretch proves nothing of its length.
		v.Until, v.Proven = lateEnd(t, c, f), v.Proven && t.Terms.Length == 0
	case result.Need.Met():
	case f.relay() != relay:
		l.hold(t, p, f)
	default:
		return over
	}
	return true
}

// lateEnd returns how far a late violation is known to have lasted. No later verdict of its name need say so.
func lateEnd[W any](t *Turn, c Court[W], f *Finding[W]) int64 {
	end, _ := c.End(&f.Witness)
	return max(min(end, t.Limit), f.From+1)
}
