package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/clock/hlc"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Surprise is a rule whose outcome was not the expected one.
type Surprise struct {
	Rule, Want, Got string
	// Evidence is the first verdict with that outcome, if there was any.
	Evidence *verdict.Verdict
}

// outcomes are in rising order of weight. A rule's is that of its weightiest verdict.
var outcomes = []string{"undecided", "clear", "uncertain", "possible", "proven"}

func outcomeOf(v *verdict.Verdict) string {
	switch {
	case v == nil:
		return outcomes[0]
	case v.Status == verdict.Violated:
		return jsonl.Certainty(v.Proven)
	default:
		return v.Status.String()
	}
}

// Play runs the example through the judge. Predicates of processes that it
// leaves out decide nothing, and so do not count.
func (e *Example) Play(set *rules.Set) ([]Surprise, error) {
	weightiest := map[string]*verdict.Verdict{}
	err := Frames(set, e.frames(), func(v *verdict.Verdict) {
		rule, _, _ := strings.Cut(v.Rule, "/")
		if slices.Index(outcomes, outcomeOf(v)) > slices.Index(outcomes, outcomeOf(weightiest[rule])) {
			weightiest[rule] = v.Clone()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("test %q: %w", e.Name, err)
	}
	var surprises []Surprise
	for _, x := range e.expect {
		v := weightiest[x.rule]
		if got := outcomeOf(v); got != x.outcome && (v == nil || v.Status.String() != x.outcome) {
			surprises = append(surprises, Surprise{x.rule, x.outcome, got, v})
		}
	}
	return surprises, nil
}

// frames numbers and stamps the steps, and ends every process at e.until.
func (e *Example) frames() (frames []event.Frame) {
	latest, clocks := map[string]event.Stamp{}, map[string]hlc.Clock{}
	add := func(s step) {
		ev := event.Event{Stream: event.Stream{Process: s.process, Incarnation: 1}, Seq: latest[s.process].Seq + 1, Time: int64(s.at), Gap: s.gap}
		if ev.HasState = s.state != nil; ev.HasState {
			ev.State = *s.state
		}
		clock := clocks[s.process]
		for _, from := range s.heard {
			ev.Received = append(ev.Received, latest[from])
			clock.Observe(latest[from].HLC)
		}
		ev.HLC = clock.Tick(ev.Time)
		latest[s.process], clocks[s.process] = event.Stamp{Stream: ev.Stream, Seq: ev.Seq, Full: true, Time: ev.Time, HLC: ev.HLC}, clock
		var encoder event.Encoder
		encoder.Add(&ev)
		frames = append(frames, encoder.Cut(nil))
	}
	for _, s := range e.steps {
		add(s)
	}
	for _, process := range slices.Sorted(maps.Keys(latest)) {
		add(step{at: e.until, process: process})
	}
	return frames
}
