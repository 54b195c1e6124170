package node

import (
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// checkKinds refuses rules that would move a predicate of any kept version to another shard, since readers merge shards in any order.
func checkKinds(source []byte, current shard.Rules, layout *placement.Layout) error {
	if layout == nil || layout.Shards == 1 {
		return nil
	}
	next, err := rules.ParseSaved(source)
	if err != nil {
		return err
	}
	// A split may since have parted what is in force, which must not stop other changes.
	changed := slices.DeleteFunc(slices.Clone(next.Rules), func(r rules.Rule) bool {
		was := current.Set.Named(r.Name)
		return was != nil && was.Over == r.Over && slices.Equal(was.Processes, r.Processes) && slices.Equal(was.Patterns, r.Patterns)
	})
	if len(changed) == 0 {
		return nil
	}
	versions := []*rules.Set{current.Set}
	for _, past := range current.Earlier {
		set, err := groupsOf(past)
		if err != nil {
			return err
		}
		versions = append(versions, set)
	}
	for _, r := range changed {
		if slices.ContainsFunc(versions, func(earlier *rules.Set) bool { return layout.Moves(r.Name, earlier, next) }) {
			return api.Errorf(api.CodeBadInput, "rule %q has had another `over`, and as `over: %s` another shard would judge it, so its verdicts would be out of order; give it a new name", r.Name, r.Over)
		}
	}
	return nil
}

// groupsOf takes a version whose names are no longer kept to have paired everyone.
func groupsOf(past shard.Past) (*rules.Set, error) {
	if len(past.Source) > 0 {
		return rules.ParseSaved(past.Source)
	}
	set, err := rules.ParseSaved(past.Outline)
	if err != nil {
		return nil, err
	}
	for i, r := range set.Rules {
		if r.Over != rules.All {
			set.Rules[i] = rules.Rule{Name: r.Name, Over: rules.Pairs, Patterns: []string{"*"}}
		}
	}
	return set, nil
}
