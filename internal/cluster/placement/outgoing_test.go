package placement

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// A shard goes on judging such a rule until its removal applies, and for late members.
func TestAnAllRuleKeepsItsShardWhenTheNewestRulesLackIt(t *testing.T) {
	with := new(rules.Set)
	for i := range 12 {
		with.Rules = append(with.Rules, rules.Rule{Name: fmt.Sprint("r", i), Over: rules.All, Processes: []string{fmt.Sprint("a", i), "b", "c"}})
	}
	for _, first := range []*rules.Set{with, {Rules: with.Rules[:1]}} {
		plan := NewPlan(first, 3)
		before, after := NewLayout(plan, with), NewLayout(plan, new(rules.Set))
		for _, r := range with.Rules {
			for _, processes := range [][]string{nil, r.Processes} {
				if was, is := before.Owner(r.Name, processes), after.Owner(r.Name, processes); was != is {
					t.Errorf("%s of %v went from shard %d to %d", r.Name, processes, was, is)
				}
			}
		}
	}
}
