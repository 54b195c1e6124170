// Package explain shows why a verdict holds.
//
// It reads a small excerpt of the saved events around the verdict, and runs the
// real judge on it. If that does not give the verdict again, it reads more:
// relays first, and then a longer time.
package explain

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// atOnce keeps explanations from starving the node.
	atOnce    = 2
	maxCovers = 1000
	// unreported stands in an export for a pattern's members that had yet to report. The
	// pattern itself will not do, since it may match a relay of the trace.
	unreported = "yet to report *"
)

// scopes are tried in order. foldScope has relays from the start, since without
// them it would list pairs that a relay rules out.
var (
	scopes    = []scope{{margin: 3, tight: true}, {margin: 3}, {margin: 3, hops: 1, tight: true}, {margin: 3, hops: 3}, {margin: 100, hops: 1}}
	foldScope = scope{margin: 3, hops: 3}
)

// Source is what explaining needs from a node. Events and Subscribe are those of api.Backend.
type Source interface {
	// Verdict passes to look the verdict that a cursor was given with.
	Verdict(ctx context.Context, cursor string, look func(*verdict.Verdict)) error
	// Place finds a process's last event at or before a time, or else its oldest.
	Place(ctx context.Context, process string, label int64) (past.Place, error)
	// Ending finds the end of the interval that an event opened.
	Ending(ctx context.Context, stream event.Stream, seq uint64) (past.Ending, error)
	Events(ctx context.Context, q api.EventQuery, yield func(*event.Event) error) error
	Subscribe(after string, filter api.Filter) (api.Subscription, error)
	// RulesAt returns the rules that applied at a time where the cursor's verdict was decided,
	// or nil if they are no longer kept. They may lack most names.
	RulesAt(ctx context.Context, cursor string, time int64) (*rules.Set, error)
}

// Route serves GET /v1/explain?cursor=.
func Route(source Source) api.Route {
	running := semaphore.NewWeighted(atOnce)
	return api.Route{Pattern: "GET /v1/explain", Role: secure.Read, Parameters: []string{"cursor"}, Handle: func(w http.ResponseWriter, r *http.Request) error {
		cursor := r.URL.Query().Get("cursor")
		if cursor == "" {
			return api.Errorf(api.CodeBadInput, "give the cursor of the verdict to explain")
		}
		if err := running.Acquire(r.Context(), 1); err != nil {
			return err
		}
		e, err := Explain(r.Context(), source, cursor)
		if running.Release(1); err == nil {
			api.WriteJSON(w, e)
		}
		return err
	}}
}

// Explain explains the verdict with that cursor.
func Explain(ctx context.Context, source Source, cursor string) (*Explanation, error) {
	var v verdict.Verdict
	err := source.Verdict(ctx, cursor, func(found *verdict.Verdict) { v = *found.Clone() })
	if err != nil {
		return nil, err
	}
	e := &Explanation{Verdict: encode(&v, cursor), Epsilon: api.Duration(v.Epsilon), Notes: []string{}, Messages: []Message{}}
	if v.To != 0 {
		e.Until = Offset(v.To - v.From)
	}
	if verdict.IsLost(v.Rule, v.Processes) {
		e.Why, e.Lanes = "Uncertain: this time was not judged, and that may concern any rule or process, because "+v.Message+".", []Lane{}
		e.note("No process can be named, so there is no trace to check.")
		return e, nil
	}
	at := v.From
	if v.Ended && v.To == v.From {
		at-- // It may lie where the rules that dropped its predicate begin.
	}
	all, err := source.RulesAt(ctx, cursor, at)
	if err != nil {
		return nil, err
	}
	v = *new(TermRanker).Rank(all, &v)
	e.Verdict = encode(&v, cursor)
	if err := e.follow(ctx, source, &v); err != nil {
		return nil, err
	}
	rule := ruleOf(all, &v)
	lasts := rule != nil && rule.Lasts
	if lasts {
		err = e.followStretch(ctx, source, cursor, &v, rule)
	} else if err = e.followCondition(ctx, source, cursor, &v, rule); err == nil {
		err = e.stopWithRule(ctx, source, cursor, &v, all)
	}
	if err != nil {
		return nil, err
	}
	e.narrowToWitness(&v)
	set, partial := e.narrowRules(all, &v)
	t, err := e.reproduce(ctx, source, &v, set)
	if err != nil {
		return nil, err
	}
	t.draw(e)
	e.Why = t.why(partial)
	if lasts {
		e.Why = t.whyStretch(rule.For, partial)
	}
	e.nameShared(ruleOf(all, &v), &v)
	if e.annotate(t); set != nil && t.complete() {
		e.Rules, e.Trace = string(set.Marshal()), string(t.text)
		if v.Folded {
			err = e.unfold(ctx, source, &v, set)
		}
	}
	return e, err
}

func encode(v *verdict.Verdict, cursor string) json.RawMessage {
	return bytes.TrimSpace(jsonl.AppendVerdict(nil, v, cursor))
}

func (e *Explanation) note(format string, args ...any) {
	e.Notes = append(e.Notes, fmt.Sprintf(format, args...))
}

// ruleOf returns the rule that a verdict names, or nil if the set is nil or lacks it.
func ruleOf(set *rules.Set, v *verdict.Verdict) *rules.Rule {
	name, _, _ := strings.Cut(v.Rule, "/via/")
	for i := 0; set != nil && i < len(set.Rules); i++ {
		if set.Rules[i].Name == name {
			return &set.Rules[i]
		}
	}
	return nil
}

// narrowToWitness leaves a count's verdict with only the members that it cites.
func (e *Explanation) narrowToWitness(v *verdict.Verdict) {
	cited := v.Cited()
	if len(cited) < len(v.Processes) {
		e.note("These %d of the group's %d members are enough to violate the rule. Others may keep it violated after one of these has stopped.", len(cited), len(v.Processes))
	}
	if !slices.Equal(cited, v.Processes) {
		witness := *v.Predicate
		v.Predicate, witness.Processes = &witness, cited
	}
}

// narrowRules returns rules that have only the verdict's predicate, or nil. partial says
// that the group may have had members that had yet to report, which no trace shows.
func (e *Explanation) narrowRules(all *rules.Set, v *verdict.Verdict) (_ *rules.Set, partial bool) {
	if verdict.IsMember(v.Rule, v.Processes) {
		e.note("This span stands for all the pairs of %s, so there is no trace to check. To see a pair's own, ask for the verdicts of its other process.", v.Processes[0])
		return nil, false
	}
	original := ruleOf(all, v)
	if original == nil || original.Over != rules.All && len(v.Processes) != 2 {
		e.note("The rule as it was then is no longer kept, so there is no trace to check.")
		return nil, false
	}
	set := all.Settings()
	set.Rules = []rules.Rule{{Name: original.Name, Over: rules.All, When: original.When, Count: original.Count, Processes: v.Processes}}
	if original.Over != rules.All {
		set = all.OnePair(original, v.Processes[0], v.Processes[1])
		for f := range original.LinkOf(v.Processes[0], v.Processes[1]).Edge.Fields() {
			e.note("On this edge, edge.%s is %v.", f.Name, f.Any())
		}
	}
	r := &set.Rules[0]
	r.For, r.Lasts = original.For, original.Lasts
	set.Epsilon, set.Fold, e.When = v.Epsilon, false, r.Describe(r.When)
	partial = !v.Proven && !r.Counts() && original.Over == rules.All && len(original.Patterns) > 0 && (original.Size == 0 || len(v.Processes) < original.Size)
	if r.Counts() && len(original.Patterns) > 0 && len(v.Intervals) == 0 {
		r.Patterns, r.Size = []string{unreported}, original.Size
	} else if partial {
		r.Patterns, r.Size = []string{unreported}, max(original.Size, len(v.Processes)+1)
	}
	return set, partial
}

// reproduce returns the smallest trace that gives the verdict, or else the first.
func (e *Explanation) reproduce(ctx context.Context, source Source, v *verdict.Verdict, set *rules.Set) (first *trace, err error) {
	for _, s := range scopes {
		if set != nil && set.Rules[0].Lasts {
			s = s.forStretch(set, v)
		}
		t, err := read(ctx, source, v, s)
		if err != nil || set == nil || !t.complete() {
			return t, err
		}
		err = t.replay(ctx, set, func(found *verdict.Verdict) { e.Reproduced = e.Reproduced || agrees(v, found) })
		if err != nil || e.Reproduced {
			return t, err
		}
		if first == nil {
			first = t
		}
	}
	return first, nil
}

func read(ctx context.Context, source Source, v *verdict.Verdict, s scope) (*trace, error) {
	excerpts, err := gather(ctx, source, v, s)
	if err != nil {
		return nil, err
	}
	return newTrace(v, excerpts)
}

func (e *Explanation) annotate(t *trace) {
	switch {
	case !t.complete():
		e.note("Some of the events have expired or were never saved, so there is no trace to check.")
	case !e.Reproduced && t.cut():
		e.note("The events are too many or too large to read at once, so the trace stops early.")
	case !e.Reproduced && e.When != "":
		e.note("The trace does not give this verdict by itself: some of the evidence lies outside it.")
	}
	for _, x := range t.excerpts {
		if x.restated {
			e.note("The event that gave %s its state has expired. The trace restates it at seq %d.", x.process, x.events[0].Seq)
		}
	}
	if slices.ContainsFunc(t.excerpts, func(x excerpt) bool { return len(x.events) > maxLaneEvents }) || len(t.excerpts) > maxLanes {
		e.note("The timeline shows at most %d processes and %d events of each. The trace has more.", maxLanes, maxLaneEvents)
	}
}

func (t *trace) cut() bool {
	return slices.ContainsFunc(t.excerpts, func(x excerpt) bool { return x.cut })
}

// unfold lists the violations that a folded verdict stands for.
func (e *Explanation) unfold(ctx context.Context, source Source, v *verdict.Verdict, set *rules.Set) error {
	t, err := read(ctx, source, v, foldScope)
	if err != nil || !t.complete() {
		return err
	}
	if t.cut() {
		e.note("The span has too many events to read at once, so it may cover more violations than are counted.")
	}
	if len(t.excerpts) >= len(v.Processes)+maxRelays {
		e.note("Only %d relays were read, so a few of the covered violations may be ruled out by others.", maxRelays)
	}
	return t.replay(ctx, set, func(found *verdict.Verdict) {
		if found.Status != verdict.Violated || found.From < v.From || found.From >= v.To {
			return
		}
		// Those that share a moment with a fold of unlikely ones were published alone.
		if v.Likelihood() == verdict.Unlikely && found.Likelihood() != verdict.Unlikely {
			return
		}
		if e.Covered++; e.Covered <= maxCovers {
			e.Covers = append(e.Covers, encode(found, ""))
		}
	})
}
