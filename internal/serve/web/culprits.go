package web

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// The status lists a predicate's whole group. To name the members at fault, the page looks at their states.

const (
	// groupsExamined bounds the groups whose states are read for one view.
	groupsExamined = 10
	// A member that is so far behind most others is not waited for.
	longestLag = int64(2 * time.Second)
)

// recentStates returns a group's at the latest instant that its members have reached, or none if they cannot be read.
func (m *monitor) recentStates(ctx context.Context, p *api.PredicateStatus, epsilon time.Duration) []past.State {
	at := int64(p.KnownUntil)
	if at == 0 {
		members, err := m.backend.Processes(ctx, p.Processes)
		if err != nil || len(members) == 0 {
			return nil
		}
		slices.SortFunc(members, func(a, b past.Process) int { return cmp.Compare(a.Newest, b.Newest) })
		median := members[len(members)/2].Newest
		at = members[slices.IndexFunc(members, func(member past.Process) bool { return member.Newest >= median-longestLag })].Newest
	}
	states, _, err := m.backend.StatesAt(ctx, p.Processes, at-int64(epsilon))
	if err != nil {
		return nil
	}
	return states
}

// culprits finds the members at fault where a verdict does not tell: a stretch has one verdict, whose members may have
// recovered since, and a sum's may cite small terms first. Where their states cannot be read, it blames nobody.
func (m *monitor) culprits(ctx context.Context, status *api.Status, set *rules.Set) witnesses {
	found := witnesses{}
	if set == nil {
		return found
	}
	for _, p := range slices.Concat(status.Violated, status.LastViolated) {
		i := slices.IndexFunc(set.Rules, func(r rules.Rule) bool { return r.Name == p.Rule })
		if i < 0 || set.Rules[i].Sum == "" && (!set.Rules[i].Counts() || !set.Rules[i].Lasts) {
			continue
		}
		var states []past.State
		if len(found) < groupsExamined {
			states = m.recentStates(ctx, &p, set.Epsilon)
		}
		if rule := &set.Rules[i]; rule.Sum == "" {
			found[p.Rule] = matching(rule, states)
		} else {
			found[p.Rule] = largestTerms(rule, states)
		}
	}
	return found
}

func matching(rule *rules.Rule, states []past.State) witness {
	w, matcher := witness{members: []string{}}, rule.NewSharedMatcher()
	holds := func(i verdict.Interval) bool {
		matches, _ := matcher.One(i.State)
		return matches
	}
	for _, s := range states {
		if slices.ContainsFunc(s.Intervals, holds) {
			w.members = append(w.members, s.Process)
		}
	}
	return w
}

// largestTerms names no more members than exceed the limit. Its total is of all.
func largestTerms(rule *rules.Rule, states []past.State) witness {
	type term struct {
		process string
		weight  int64
		value   float64
	}
	var terms []term
	summer := rule.NewSummer()
	for _, s := range states {
		if len(s.Intervals) == 0 {
			continue
		}
		state := s.Intervals[len(s.Intervals)-1].State
		if weight, _ := summer.Weight(state); weight > 0 {
			terms = append(terms, term{s.Process, weight, summer.Term(state)})
		}
	}
	slices.SortStableFunc(terms, func(a, b term) int { return cmp.Compare(b.value, a.value) })
	w, lacking := witness{members: []string{}}, rule.Need()
	for _, t := range terms {
		w.total += t.value
		if lacking > 0 {
			w.members, lacking = append(w.members, t.process), lacking-t.weight
		}
	}
	return w
}

// skewed names the clocks that may be why some predicate is uncertain for skew. Of a larger group than a pair,
// it names only those that are in doubt by themselves, or else the rule.
func (m *monitor) skewed(ctx context.Context, status *api.Status) []string {
	i := slices.IndexFunc(status.Uncertain, func(p api.PredicateStatus) bool { return p.Reason == verdict.Skew.String() })
	if i < 0 {
		return []string{}
	}
	p := &status.Uncertain[i]
	if len(p.Processes) <= 2 {
		return p.Processes
	}
	var names []string
	for _, s := range m.recentStates(ctx, p, time.Duration(status.Epsilon)) {
		if s.Doubt == past.Skew {
			names = append(names, s.Process)
		}
	}
	if len(names) == 0 {
		return []string{"some members of " + p.Rule}
	}
	return names[:min(len(names), rowProcesses)]
}
