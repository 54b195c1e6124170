package placement

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// Moves reports whether a rule's verdicts on some two processes could come from one shard under one version of the
// rules, and from another under the other. Nothing would order them. It takes a change of `over` to or from `all`.
func (p *Plan) Moves(name string, one, other *rules.Set) bool {
	wide, paired := one.Named(name), other.Named(name)
	switch {
	case p.Shards == 1 || wide == nil || paired == nil || (wide.Over == rules.All) == (paired.Over == rules.All):
		return false
	case paired.Over == rules.All:
		return p.Moves(name, other, one)
	case len(wide.Processes) > 2:
		return false
	}
	elsewhere := func(a, b string) bool { return p.edgeOwner(a, b) != p.find(p.Wide, name) }
	if paired.Over == rules.Neighbours {
		return slices.ContainsFunc(other.Edges, func(e [2]string) bool { return wide.Includes(e[0]) && wide.Includes(e[1]) && elsewhere(e[0], e[1]) })
	}
	if len(wide.Patterns) > 0 && len(paired.Patterns) > 0 {
		return true
	}
	// Two of each home stand for the rest, and two of its hubs for its other hubs.
	type place struct {
		home int
		hub  bool
	}
	var common []string
	met := map[place]int{}
	for _, process := range slices.Concat(wide.Processes, paired.Processes) {
		at := place{p.Home(process), p.Hubs[process]}
		if met[at] == 2 || !wide.Includes(process) || !paired.Includes(process) || slices.Contains(common, process) {
			continue
		}
		if slices.ContainsFunc(common, func(partner string) bool { return elsewhere(partner, process) }) {
			return true
		}
		met[at]++
		common = append(common, process)
	}
	return false
}
