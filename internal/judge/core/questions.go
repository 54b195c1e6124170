package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Want is a question that some candidate waits on, for lack of an event that only another judge has.
type Want struct {
	*cause.Question
	Lacks event.Stamp
	// Since is at most the judge's time when the candidate was found. It is 0 once that time is published.
	Since time.Duration
	// Unanswered says that the candidate's time is not published, and that it waits to hear even that the event is awaited.
	Unanswered bool
}

// Wants has all the questions that are open, in a list for each incarnation that they lack, with its earliest event first.
type Wants struct {
	Lists [][]Want
	// Now is the judge's time.
	Now time.Duration
}

// Wants takes time for each candidate that waits.
func (j *Judge) Wants() Wants {
	byStream := map[*column.Stream][]Want{}
	for _, r := range j.rules {
		r.kernel.Needs(func(n timeline.Need) {
			// A split or a change of rules may have ended the copying of what it first waited for.
			if n.Asked != nil && (n.Asked.Elsewhere || j.config.Elsewhere != nil && j.config.Elsewhere(n.Stream.Process)) {
				w := Want{Question: &n.Asked.Question, Lacks: event.Stamp{Stream: n.Stream.Stream, Seq: n.Seq}}
				if !n.Late {
					w.Since, w.Unanswered = n.Due-timeline.Patience, n.Unanswered()
				}
				byStream[n.Stream] = append(byStream[n.Stream], w)
			}
		})
	}
	for _, list := range byStream {
		slices.SortFunc(list, func(a, b Want) int { return cmp.Compare(a.Lacks.Seq, b.Lacks.Seq) })
	}
	return Wants{slices.Collect(maps.Values(byStream)), j.now}
}

// Trace takes this judge's legs of some walks, which may be another's. It changes no verdict.
func (j *Judge) Trace(legs []cause.Leg) ([]cause.Trail, error) {
	defer j.pool.Dismiss()
	trails, errs := make([]cause.Trail, len(legs)), make([]error, len(legs))
	j.pool.Each(len(legs), func(worker, i int) {
		defer column.Catch(&errs[i])
		w := j.workers[worker]
		walker := w.tracer
		if walker == nil {
			walker = cause.NewWalker(w.Reader)
		}
		walker.Circles, walker.Copied = &j.circles, j.config.Copied
		// A read that fails leaves its marks behind.
		w.tracer = nil
		trails[i], w.tracer = walker.Take(&legs[i]), walker
	})
	return trails, cmp.Or(errs...)
}

func (j *Judge) incarnationOf(process string) uint64 {
	if id, known := j.ids[process]; known {
		return j.processes[id].track.Incarnation()
	}
	return 0
}

// Answer gives it the answers to some questions. The next step tries their candidates again.
func (j *Judge) Answer(answers []cause.Answer) {
	for _, a := range answers {
		j.answers.Add(a, j.now)
	}
}

// raise passes on the questions of a step.
func (j *Judge) raise() {
	for _, w := range j.workers {
		if raised := w.Trial.Walker.Raised; len(raised) > 0 && j.config.Ask != nil {
			j.config.Ask(raised)
		}
		w.Trial.Walker.Raised = w.Trial.Walker.Raised[:0]
	}
}

// forgetAnswers keeps those that may be for candidates behind one that still waits.
func (j *Judge) forgetAnswers() {
	const least = 500 * time.Millisecond
	if j.answers.Empty() {
		return
	}
	before := j.now - least
	for _, r := range j.rules {
		r.kernel.Needs(func(n timeline.Need) {
			if !n.Late {
				before = min(before, n.Due-timeline.Patience)
			} else if n.Asked != nil && n.Asked.Elsewhere {
				// It may need a second answer, and must not lose the first meanwhile.
				before = min(before, j.now-timeline.Patience)
			}
		})
	}
	j.answers.Forget(before)
}
