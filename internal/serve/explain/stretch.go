package explain

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// forStretch widens a scope by the rule's `for`. A span may be part of a stretch that began before it.
func (s scope) forStretch(set *rules.Set, v *verdict.Verdict) scope {
	s.tight, s.after = false, int64(set.LongestFor())
	if v.Status != verdict.Violated {
		s.before = s.after
	}
	return s
}

// followStretch replaces the course of the cited intervals, which are only a stretch's first. It lasts until its predicate's next verdict.
func (e *Explanation) followStretch(ctx context.Context, source Source, cursor string, v *verdict.Verdict) error {
	e.Course = nil
	if v.Status != verdict.Violated || past.Late(v) {
		return nil
	}
	later, err := source.Subscribe(cursor, api.Filter{Rules: []string{v.Rule}, Processes: []string{v.Processes[0]}})
	if err != nil {
		return err
	}
	defer later.Close()
	later.Bound()
	for more := true; more && e.Course == nil && err == nil && ctx.Err() == nil; {
		more, err = later.Read(func(next *verdict.Verdict) {
			if e.Course == nil && next.Rule == v.Rule && slices.Equal(next.Processes, v.Processes) && past.Ends(next, v.From) {
				e.Course = endedBy(v, next)
			}
		})
	}
	if e.Course == nil {
		e.Course = &Course{Lasted: api.Duration(max(v.Overlap, 0)), AtLeast: true, Text: "No verdict has ended it yet."}
	}
	return err
}

func endedBy(v, next *verdict.Verdict) *Course {
	if next.Status == verdict.Clear && next.To > next.From {
		return newCourse(v.From, next.From, next.From, "")
	}
	lasted := next.From - v.From
	return &Course{
		Lasted: api.Duration(lasted), AtLeast: true,
		Text: fmt.Sprintf("It was last known to hold at %v, after %v, where its predicate's next verdict begins.", api.Time(next.From), shownLength(lasted)),
	}
}

// whyStretch is why under a rule with `for`.
func (t *trace) whyStretch(length time.Duration, partial bool) string {
	switch v := t.verdict; {
	case v.Status == verdict.Violated && partial || length == 0 && !v.Proven:
		return t.why(partial)
	case v.Proven && length == 0:
		return "Proven: the condition certainly held, in a stretch that begins with the cited states."
	case v.Proven:
		return fmt.Sprintf("Proven: the condition held unbroken for %v under every timing that the evidence allows, in a stretch that begins with the cited states.", length)
	case v.Status == verdict.Violated:
		return fmt.Sprintf("Possible: a stretch that begins with the cited states may have lasted %v, but the evidence also allows that it was shorter, or broken.", length)
	case v.Status == verdict.Clear:
		return fmt.Sprintf("Clear: the condition cannot have held unbroken for %v, if the clocks are within epsilon (%v).", length, v.Epsilon)
	default:
		return fmt.Sprintf("%s Such doubt also covers an adjoining stretch that it could make %v long.", t.why(partial), length)
	}
}
