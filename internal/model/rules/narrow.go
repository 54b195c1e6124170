package rules

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// Settings returns a set with the same settings, and no rules or topologies.
func (s *Set) Settings() *Set {
	return &Set{Epsilon: s.Epsilon, MaxDrift: s.MaxDrift, MaxSilence: s.MaxSilence, Refute: s.Refute, Fold: s.Fold}
}

// Outline writes a rules file with the set's settings and conditions, and hardly any names.
func (s *Set) Outline() []byte {
	brief := s.Settings()
	brief.Edges, brief.Rules = first(s.Edges, 1), slices.Clone(s.Rules)
	for name, t := range s.Topologies {
		brief.setTopology(name, topology.Table{Edges: first(t.Edges, 1), Columns: t.Columns, Values: first(t.Values, 1)})
	}
	for i := range brief.Rules {
		r := &brief.Rules[i]
		// Each rule must keep a pair, and one edge has none at two hops.
		r.Processes, r.Hops = first(r.Processes, 2), 0
		if r.Groups != nil {
			g := *r.Groups
			g.a.Processes, g.b.Processes, r.Groups = first(g.a.Processes, 2), first(g.b.Processes, 2), &g
		}
	}
	return brief.Marshal()
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n)] }

// OnePair returns a set whose only predicate is that of a rule over two processes.
func (s *Set) OnePair(original *Rule, x, y string) *Set {
	narrow, r, link := s.Settings(), *original, original.LinkOf(x, y)
	r.Over, r.Topology, r.Hops, r.graph, r.part = Neighbours, "", 0, nil, ""
	r.Groups, r.Processes, r.Patterns, r.members = nil, nil, nil, nil
	switch t := (topology.Table{Edges: [][2]string{{x, y}}}); {
	case link.First == RoleA || link.First == RoleB:
		g := newGroups()
		if g.a.Processes, g.b.Processes = []string{x}, []string{y}; link.First == RoleB {
			g.a, g.b = g.b, g.a
		}
		r.Over = Pairs
		r.setGroups(g)
	case link.Edge.Shape != "":
		t.Values = make([][]event.Value, 1)
		for f := range link.Edge.Fields() {
			t.Columns, t.Values[0] = append(t.Columns, f.Name), append(t.Values[0], f.Value)
		}
		r.graph = &Graph{t.Edges, map[[2]string]*Link{topology.Key(x, y): &link}}
		narrow.setTopology("", t)
	default:
		narrow.setTopology("", t)
	}
	narrow.Rules = []Rule{r}
	return narrow
}
