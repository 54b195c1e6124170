package explain

import (
	"context"
	"fmt"
	"math"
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
func (e *Explanation) followStretch(ctx context.Context, source Source, cursor string, v *verdict.Verdict, rule *rules.Rule) error {
	cited := e.Course
	if e.Course = nil; v.Status != verdict.Violated || past.Late(v) {
		return nil
	}
	_, next, err := followVerdicts(ctx, source, cursor, v, func(*verdict.Verdict) bool { return false })
	if e.Course = endedBy(v, next); err != nil || past.Clears(next) {
		return err
	}
	by := int64(past.Latest)
	if next != nil {
		by = next.From
	} else {
		if cited != nil {
			e.Course.Lasted = max(e.Course.Lasted, cited.Lasted)
		}
		// With a date, it stays true on a page whose node has died.
		e.Course.Text += fmt.Sprintf(" Its first states show it to have held until %v at least.", api.Time(v.From+int64(e.Course.Lasted)))
	}
	closer, at, err := firstToClose(ctx, source, v, by)
	switch held := v.From + int64(e.Course.Lasted); {
	case closer == "":
	case rule.Over != rules.All:
		e.Course = newCourse(v.From, min(held, at), at, "")
	case next == nil && held >= at:
		e.Course = newCourse(v.From, at, math.MaxInt64, closer)
	}
	return err
}

// firstToClose returns the cited process whose run was the first to end by a time, if any did, and when. No verdict need follow that.
func firstToClose(ctx context.Context, source Source, v *verdict.Verdict, by int64) (process string, at int64, _ error) {
	for _, cited := range v.Intervals {
		last, err := source.Place(ctx, cited.Process, by)
		if err != nil {
			return "", 0, err
		}
		if last.Stream != cited.Stream {
			continue
		}
		end, err := source.Ending(ctx, last.Stream, last.Seq)
		if err != nil {
			return "", 0, err
		}
		unknown, err := breaksOff(ctx, source, last.Stream, end)
		if err != nil {
			return "", 0, err
		}
		if end.Final != 0 && !unknown && end.Label <= by && (process == "" || end.Label < at) {
			process, at = cited.Process, end.Label
		}
	}
	return process, at, nil
}

// followCondition lengthens the course of a group's witness, for as long as others kept its condition up.
func (e *Explanation) followCondition(ctx context.Context, source Source, cursor string, v *verdict.Verdict, rule *rules.Rule) error {
	if rule == nil || rule.Over != rules.All || e.Course == nil {
		return nil
	}
	last, next, err := followVerdicts(ctx, source, cursor, v, past.Continues)
	switch cited := e.Course; {
	case err != nil:
	case next != nil && (last != v || next.Ended && next.From < v.From+int64(cited.Lasted)):
		e.Course = endedBy(v, next)
	case last != v:
		newest, lasted := Explanation{Course: new(Course)}, last.From-v.From
		err = newest.follow(ctx, source, last)
		lasted += max(int64(newest.Course.Lasted), 0)
		e.Course = &Course{
			Lasted: api.Duration(lasted), AtLeast: true,
			Text: fmt.Sprintf("It has not been seen to end: other states kept it up until %v at least, after %v.", api.Time(v.From+lasted), shownLength(lasted)),
		}
	case cited.Ended != nil && cited.Lasted >= 0 && !past.Clears(next):
		cited.Text = fmt.Sprintf("The cited states held for %v. No verdict shows whether others then kept the condition up.", shownLength(int64(cited.Lasted)))
		cited.Ended, cited.AtLeast = nil, true
	}
	return err
}

// followVerdicts returns the verdict that ends a violation, if any does, and the last before it of those that carry the violation on.
func followVerdicts(ctx context.Context, source Source, cursor string, v *verdict.Verdict, carriesOn func(*verdict.Verdict) bool) (last, end *verdict.Verdict, _ error) {
	if past.Late(v) {
		return v, nil, nil
	}
	last = v
	err := readVerdicts(ctx, source, cursor, v.Predicate, past.Window{}, func(next *verdict.Verdict) bool {
		switch {
		case !past.Ends(next, last.From):
		case carriesOn(next):
			last = next.Clone()
		default:
			end = next.Clone()
		}
		return end == nil
	})
	return last, end, err
}

// readVerdicts passes on a predicate's saved verdicts after a cursor, for as long as more are wanted.
func readVerdicts(ctx context.Context, source Source, cursor string, of *verdict.Predicate, w past.Window, take func(*verdict.Verdict) (wanted bool)) error {
	later, err := source.Subscribe(cursor, api.Filter{Rules: []string{of.Rule}, Processes: of.Processes[:1], Window: w})
	if err != nil {
		return err
	}
	defer later.Close()
	later.Bound()
	for more, wanted := true, true; more && wanted && err == nil && ctx.Err() == nil; {
		more, err = later.Read(func(v *verdict.Verdict) {
			if wanted && v.Rule == of.Rule && slices.Equal(v.Processes, of.Processes) {
				wanted = take(v)
			}
		})
	}
	return err
}

// endedBy returns the course of a violation, given the verdict that ends it, if any does.
func endedBy(v, next *verdict.Verdict) *Course {
	if next == nil {
		return &Course{Lasted: api.Duration(max(v.Overlap, 0)), AtLeast: true, Text: "No verdict has ended it yet."}
	}
	if past.Clears(next) {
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
