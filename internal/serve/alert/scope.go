package alert

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// scope says which subjects one version of the rules watches.
type scope struct {
	set *rules.Set
	// edges has each edge both ways round, and ends each process of the topology.
	edges map[[2]string]bool
	ends  map[string]bool
}

func newScope(set *rules.Set) *scope {
	s := &scope{set, map[[2]string]bool{}, map[string]bool{}}
	for _, e := range set.Edges {
		s.edges[e], s.edges[[2]string{e[1], e[0]}] = true, true
		s.ends[e[0]], s.ends[e[1]] = true, true
	}
	return s
}

// has is true of everything while the rules are not known.
func (s *scope) has(of subject) bool {
	return s == nil || slices.ContainsFunc(s.set.Rules, func(r rules.Rule) bool {
		switch {
		case of.Rule == "" && r.Over == rules.Neighbours:
			return s.ends[of.Processes[0]]
		case of.Rule == "":
			return r.Includes(of.Processes[0])
		case r.Name != of.Rule:
			return false
		case of.Wide || r.Over == rules.All:
			return of.Wide && r.Over == rules.All
		}
		a, b := of.Processes[0], of.Processes[len(of.Processes)-1]
		if r.Over == rules.Neighbours {
			return s.edges[[2]string{a, b}]
		}
		return r.Includes(a) && r.Includes(b)
	})
}
