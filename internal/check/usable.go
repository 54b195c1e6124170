package check

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// IdleRulesError says why each of some rules had nothing to judge. The other rules have been judged in full.
type IdleRulesError []error

func (e IdleRulesError) Error() string { return errors.Join(e...).Error() }

func idleRules(set *rules.Set, lives map[string]*life) (idle IdleRulesError) {
	for i := range set.Rules {
		if err := makesPredicates(set, &set.Rules[i], lives); err != nil {
			idle = append(idle, err)
		}
	}
	return idle
}

// usable refuses a trace that lacks a named process, or about which no rule can say anything. counted says that its times are numbers.
func usable(set *rules.Set, lives map[string]*life, idle IdleRulesError, counted bool) error {
	switch {
	case len(lives) == 0:
		return errors.New("the trace has no events")
	case len(set.Rules) == 0:
		return errors.New("there are no rules to judge it by")
	}
	if err := checkNamed(set, lives); err != nil {
		return err
	}
	if len(idle) == len(set.Rules) {
		return errors.Join(idle...)
	}
	first, last := int64(math.MaxInt64), int64(math.MinInt64)
	for _, l := range lives {
		first, last = min(first, l.first), max(last, l.last)
	}
	if counted && last-first < int64(set.Epsilon) {
		return jsonl.CheckFirstTime(first, true)
	}
	return nil
}

func checkNamed(set *rules.Set, lives map[string]*life) error {
	var absent []string
	for i := range set.Rules {
		named := set.Rules[i].Processes
		if set.Rules[i].Over == rules.Neighbours {
			named = topology.FromEdges(set.GraphOf(&set.Rules[i]).Edges).Names
		}
		for _, name := range named {
			if lives[name] == nil {
				absent = append(absent, name)
			}
		}
	}
	slices.Sort(absent)
	const shown = 5
	switch absent = slices.Compact(absent); {
	case len(absent) > shown:
		return fmt.Errorf("the rules name %q and %d more processes that have no events in the trace", absent[:shown], len(absent)-shown)
	case len(absent) > 0:
		return fmt.Errorf("the rules name processes that have no events in the trace: %q", absent)
	}
	return nil
}

// makesPredicates refuses a rule that would judge nothing.
func makesPredicates(set *rules.Set, r *rules.Rule, lives map[string]*life) error {
	for range predicates(set, r, lives, func(member) bool { return true }) {
		return nil
	}
	if r.Hops == 2 {
		return fmt.Errorf("rule %q makes no predicate: no two processes have a neighbour in common", r.Name)
	}
	if r.Groups != nil {
		return fmt.Errorf(`rule %q makes no predicate: no process of its group "a" lived at the same time as another of "b"`, r.Name)
	}
	if r.Over == rules.Neighbours {
		return fmt.Errorf("rule %q makes no predicate: the topology has no edges", r.Name)
	}
	switch members := group(r, lives); len(members) {
	case 0:
		return fmt.Errorf("no process in the trace matches %q, the group of rule %q", r.Patterns, r.Name)
	case 1:
		return fmt.Errorf("rule %q makes no predicate: a pair needs two processes, and only %q is in its group", r.Name, members[0].name)
	default:
		return fmt.Errorf("rule %q makes no predicate: no two of its processes lived at the same time", r.Name)
	}
}
