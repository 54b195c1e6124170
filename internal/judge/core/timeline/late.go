package timeline

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// lateLine holds the candidates whose wait for one process ran out. They leave it in order, so its predicate has one too.
// One that is stuck while a later one is ready moves to a longer name, as does one that comes to lack another process.
type lateLine[W any] struct {
	predicate *verdict.Predicate
	relay     string
	held[W]
	// looksAt is when it next looks behind its first candidate, if that has not left by then.
	looksAt time.Duration
	// Under `for` they leave for a line of their own, which joins them into stretches again. reach is the greatest of their time.
	stretches *Line[W]
	reach     int64
}

// lookEvery is how long a candidate may hold up those behind it.
const lookEvery = time.Second

// relay names the process whose event a candidate lacks. It may be a member, whose open interval is too short so far.
func (f *Finding[W]) relay() string { return f.wait.Need.Stream.Process }

// postpone publishes that a candidate is undecided, and keeps it to be tried again.
func (l *Line[W]) postpone(t *Turn, c Court[W], f *Finding[W], intervals []*column.Interval) {
	describeDoubt(t, t.Out.add(nil, verdict.Uncertain, f.From, f.From+1), f, intervals)
	l.putDoubt(t, t.Out.takeBack())
	if !f.wait.Need.Met() && !t.Terms.Finished {
		l.lateLine(t, l.predicate(t.Predicate), f.relay()).hold(t, c, f)
	}
}

func describeDoubt[W any](t *Turn, v *verdict.Verdict, f *Finding[W], intervals []*column.Interval) {
	v.Reason, v.Message = verdict.Relay, f.relay()
	if !t.scarce(f.From) {
		t.Out.cite(v, intervals)
	}
}

func (l *Line[W]) putDoubt(t *Turn, kept *verdict.Verdict) {
	if !t.Late {
		l.put(t, kept)
		l.cursor = max(l.cursor, kept.To)
	}
}

// lateLine returns the one with the name PARENT/via/RELAY, which must be given a candidate.
func (l *Line[W]) lateLine(t *Turn, parent *verdict.Predicate, relay string) *lateLine[W] {
	rule := t.Terms.Via(parent.Rule, relay)
	if relay == verdict.LateProof || relay == withinAnother {
		// The line has other verdicts of that name, in an order of their own.
		rule = t.Terms.Via(parent.Rule, relay+"/relay")
	}
	for _, late := range l.late {
		if late.predicate.Rule == rule && slices.Equal(late.predicate.Processes, parent.Processes) {
			return late
		}
	}
	l.late = append(l.late, &lateLine[W]{predicate: Named(rule, parent.Processes, parent.Epsilon), relay: relay, looksAt: t.Now + lookEvery})
	return l.late[len(l.late)-1]
}

// hold keeps a candidate for as long as the relay that it lacks may be silent.
func (late *lateLine[W]) hold(t *Turn, c Court[W], f *Finding[W]) {
	kept := *f
	kept.Late, kept.foreseen, kept.due, late.reach = true, false, t.Now+t.Terms.MaxSilence, max(late.reach, t.Reach)
	if t.Terms.Form == Pair {
		// It needs all its relays, so no other is worth a trial.
		kept.wait.Sooner = cause.Need{}
	}
	late.push(c, &kept)
}

// Holds reports whether a candidate of a label may be waiting for a relay.
func (l *Line[W]) Holds(label int64) bool {
	return slices.ContainsFunc(l.late, func(late *lateLine[W]) bool { return late.mayHave(label) })
}

// runLate tries again the candidates whose relays have come, and gives up those whose relays have been silent for too long.
// No candidate from before a label is yet to be held.
func (l *Line[W]) runLate(t *Turn, c Court[W], reached int64) {
	for i := 0; i < len(l.late); i++ { //nolint:intrange // It appends to the list.
		late := l.late[i]
		if t.Terms.Stretches {
			l.retryStretches(t, c, late, reached)
			continue
		}
		l.retryReady(t, c, late)
		if stuck := late.overtaken(t, c); stuck > 0 {
			for longer := l.lateLine(t, late.predicate, late.relay); stuck > 0; stuck-- {
				longer.push(c, &late.queue[0])
				late.pop(c)
			}
			l.retryReady(t, c, late)
		}
	}
	l.late = slices.DeleteFunc(l.late, func(late *lateLine[W]) bool { return len(late.queue) == 0 && late.stretches == nil })
}

func (l *Line[W]) retryReady(t *Turn, c Court[W], late *lateLine[W]) {
	for len(late.queue) > 0 && l.retry(t, c, late, &late.queue[0]) {
		late.looksAt = t.Now + lookEvery
		if late.pop(c); len(late.queue) > 0 && l.yields(t) {
			return
		}
	}
	if len(late.queue) > 0 && late.queue[0].wait.Need.Unanswered() {
		late.foresee(t, c)
	}
}

// foresee tries the unpacked candidates whose needs are met, to learn what else they lack and to ask all their questions at once.
func (late *lateLine[W]) foresee(t *Turn, c Court[W]) {
	for i := range late.queue {
		late.queue[i].refresh(t, c)
	}
}

// refresh gives a held candidate its next need, if it has one.
func (f *Finding[W]) refresh(t *Turn, c Court[W]) {
	if f.foreseen || !f.stirred(t) {
		return
	}
	if result := f.tryAhead(t, c, false); result.Kind < trial.Possible && !result.Need.Met() {
		f.wait = result
	} else {
		f.foreseen = true
	}
}

// overtaken returns how many candidates are before the first that is ready, if they have held that up for long enough.
func (late *lateLine[W]) overtaken(t *Turn, c Court[W]) int {
	if t.Now < late.looksAt {
		return 0
	}
	if late.looksAt = t.Now + lookEvery; len(late.queue) == 0 || late.queue[0].foreseen || late.queue[0].wait.Due() {
		return 0
	}
	late.foresee(t, c)
	for i := range late.queue {
		if late.queue[i].foreseen {
			return i
		}
	}
	before := len(late.queue)
	for _, b := range late.blocks {
		if b.wait.Due() {
			return before
		}
		before += b.count
	}
	return 0
}

// over reports whether a held candidate has been waited for long enough.
func (f *Finding[W]) over(t *Turn) bool { return !t.patient(f.due) || f.From < t.Terms.Abandoned }

// stirred reports whether a held candidate is worth another trial. A group's gets a last one, since it names only two of its relays.
func (f *Finding[W]) stirred(t *Turn) bool {
	return f.wait.Due() || f.wait.Sooner.Stream != nil && t.Terms.Form != Pair && f.over(t)
}

// trails reports whether the relay's own pairs are about to read a candidate's pages back. To run ahead of them would read all twice.
func (f *Finding[W]) trails(t *Turn) bool {
	mark, behind := t.Terms.Backlogs[f.relay()]
	return behind && mark < f.From && !f.over(t)
}

// retry reports whether a held candidate is done with.
func (l *Line[W]) retry(t *Turn, c Court[W], late *lateLine[W], f *Finding[W]) bool {
	if f.foreseen || f.stirred(t) {
		if f.trails(t) {
			return false
		}
		var intervals []*column.Interval
		f.wait, intervals = f.settle(t, c)
		if f.foreseen = false; f.wait.Kind >= trial.Possible {
			v := t.Out.add(late.predicate, verdict.Violated, f.From, 0)
			describe(t, c, v, f, intervals)
			v.Until = lateEnd(t, c, f)
			return true
		}
		if f.wait.Need.Met() {
			return true
		}
	}
	if f.over(t) {
		return true
	}
	// An answer may name the line's relay again, or settle it.
	moves := f.relay() != late.relay && !f.wait.Need.Unanswered()
	if moves {
		l.lateLine(t, late.predicate, f.relay()).hold(t, c, f)
	}
	return moves
}

// lateEnd returns how far a late violation is known to have lasted. No later verdict of its name need say so.
func lateEnd[W any](t *Turn, c Court[W], f *Finding[W]) int64 {
	end, _ := c.End(&f.Witness)
	return max(min(end, t.Limit), f.From+1)
}
