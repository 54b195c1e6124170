package timeline

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A question to another judge is only a slower read, and must change no verdict. So questions are asked many at a time,
// and a candidate whose patience has ended still waits for the first answer to each: for so long if that may refute it, or only prove it.
const (
	answerPatience = 2 * time.Second
	proofPatience  = 500 * time.Millisecond
)

// mostForeseen bounds the candidates of a line that have been tried and wait.
const mostForeseen = 256

func (t *Turn) patient(due time.Duration) bool { return t.Now < due && !t.Terms.Finished }

// awaits reports whether a finding with some patience waits for what a result needs.
func (t *Turn) awaits(r trial.Result, due time.Duration) bool {
	if t.patient(due) {
		return !r.Need.Met()
	}
	if r.Kind > trial.Possible {
		return t.patient(due+proofPatience) && r.Need.Unanswered()
	}
	return t.patient(due+answerPatience) && r.Need.Unanswered()
}

// try has a candidate tried, unless nothing has come that it waits for. It reports whether it must go on waiting.
func (f *Finding[W]) try(t *Turn, c Court[W]) (intervals []*column.Interval, waits bool) {
	if f.foreseen && t.Terms.Form != Pair {
		// The witnesses before it may have made it needless.
		f.foreseen, f.wait = false, trial.Result{}
	}
	if t.awaits(f.wait, f.due) && !f.wait.Due() {
		return nil, true
	}
	if t.patient(f.due) {
		f.wait, intervals = c.Try(f, true)
		return intervals, !f.wait.Need.Met()
	}
	if t.Judge.Walker.Elsewhere != nil && t.patient(f.due+answerPatience) {
		if f.wait = f.tryAhead(t, c, false); t.awaits(f.wait, f.due) {
			return nil, true
		}
	}
	f.wait, intervals = f.settle(t, c)
	return intervals, false
}

// settle tries a candidate on what is saved. A group's search may pass over several witnesses that each lack another relay.
// So the result needs an answer if any is outstanding, and otherwise has up to two of those relays.
func (f *Finding[W]) settle(t *Turn, c Court[W]) (trial.Result, []*column.Interval) {
	t.Judge.Watch()
	r, intervals := c.Try(f, false)
	lacks := t.Judge.Watched()
	if r.Kind == trial.Proven || r.Kind == trial.NearMiss || r.Firm || r.Kind == trial.Refuted && t.Terms.Form == Pair {
		return r, intervals
	}
	for _, lack := range lacks {
		switch {
		case lack.Proves && r.Kind < trial.Possible && r.Kind > trial.Refuted:
		case lack.Unanswered():
			r.Need = lack.Need
		case lack.Proves || t.Terms.Form == Pair || r.Kind >= trial.Possible || r.Kind == trial.Refuted:
		case r.Need.Met():
			r.Need = lack.Need
		case lack.Stream.Process != r.Need.Stream.Process:
			r.Sooner = lack.Need
		}
	}
	return r, intervals
}

// tryAhead returns what a candidate would come to, and leaves it and its court as they were.
func (f *Finding[W]) tryAhead(t *Turn, c Court[W], patient bool) (result trial.Result) {
	spare := *f
	if spare.Tentative = true; patient {
		result, _ = c.Try(&spare, true)
	} else {
		result, _ = spare.settle(t, c)
	}
	return result
}

// foresee tries the candidates behind one that waits, so that their questions are all under way at once.
// A line that asked one at a time would fall behind wherever it has more candidates than round trips.
// A pair does so too behind one that waits for a relay which is cut off, while their pages are in memory.
func (l *Line[W]) foresee(t *Turn, c Court[W]) {
	absent := t.Terms.Form == Pair && l.awaitsAbsent()
	if absent {
		l.queue[0].pin(c)
	}
	if len(l.queue) < 2 || l.yielded {
		return
	}
	asks, pair := t.Judge.Walker.Elsewhere != nil, t.Terms.Form == Pair
	if pair && !asks && !absent || !pair && (!asks || l.queue[0].wait.Need.Asked == nil) {
		return
	}
	began := t.Meter.Spent()
	for i := 1; i < min(len(l.queue), mostForeseen) && (pair || t.Meter.Spent()-began < t.Allowance); i++ {
		f := &l.queue[i]
		if f.Reason != verdict.None || f.Away || f.Overrides || f.Ends || f.Rename != nil {
			continue
		}
		// A pair has asked all its questions, unless this judge's own events bring another to light. A group goes on to other witnesses.
		if need := f.wait.Need; f.foreseen && (need.Stream == nil || pair && need.Asked != nil && need.Asked.Elsewhere || !f.wait.Due()) {
			continue
		}
		if absent {
			f.pin(c)
		}
		if f.foreseen = true; f.Lapse {
			// Whether it is asked at all shows only in its turn.
			c.Lapse(f)
		} else if f.wait = f.tryAhead(t, c, t.patient(f.due)); f.wait.Need.Met() && !f.wait.Firm {
			f.wait = trial.Result{}
		}
	}
}

// pin keeps the pages of a pair's witness in memory.
func (f *Finding[W]) pin(c Court[W]) {
	for _, part := range c.Parts(&f.Witness, nil) {
		part.Track.Pin(part.First)
	}
}

// awaitsAbsent reports whether its first candidate waits for a relay that is cut off.
func (l *Line[W]) awaitsAbsent() bool {
	return len(l.queue) > 0 && (l.queue[0].wait.Firm || l.queue[0].wait.Sooner.Stream != nil) && !l.queue[0].wait.Need.Met()
}
