package rules

import (
	"fmt"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// Graph holds the pairs of a rule over neighbours.
type Graph struct {
	Edges [][2]string
	// Links has each edge by its topology.Key, if the rule reads edges. Equal ones are shared.
	Links map[[2]string]*Link
}

// Equal reports whether two graphs have the same edges in the same order, with the same values.
func (g Graph) Equal(o Graph) bool {
	return slices.Equal(g.Edges, o.Edges) && maps.EqualFunc(g.Links, o.Links, func(a, b *Link) bool { return a.Edge.Equal(b.Edge) })
}

// GraphOf returns the pairs of one of the set's rules, which has none unless it is over neighbours.
func (s *Set) GraphOf(r *Rule) Graph {
	switch {
	case r.Over != Neighbours:
		return Graph{}
	case r.graph != nil:
		return *r.graph
	}
	return Graph{Edges: s.Edges}
}

// AllEdges lists once each edge of the default topology, and each pair of a rule over neighbours.
func (s *Set) AllEdges() [][2]string {
	if s.allEdges != nil {
		return s.allEdges
	}
	return s.Edges
}

// LinkOf returns what the rule knows of two processes.
func (r *Rule) LinkOf(first, second string) Link {
	if r.graph != nil && r.graph.Links[topology.Key(first, second)] != nil {
		return *r.graph.Links[topology.Key(first, second)]
	}
	return Link{First: r.Groups.Ways(first, second)}
}

// table returns a topology by name.
func (s *Set) table(name string) topology.Table {
	if t, found := s.Topologies[name]; found {
		return t
	}
	return topology.Table{Edges: s.Edges}
}

// graphMaker makes each graph once, however many rules have it.
type graphMaker struct {
	*Set
	made map[string]*Rule
}

// resolve works out a rule's pairs, given the columns that it reads.
func (m graphMaker) resolve(r *Rule, columns []string) error {
	if r.Topology == "" && r.Hops < 2 && len(columns) == 0 {
		return nil
	}
	key := fmt.Sprintf("%q %d %q", r.Topology, r.Hops, columns)
	if like := m.made[key]; like != nil {
		r.graph, r.Greatest = like.graph, like.Greatest
		return nil
	}
	t := m.table(r.Topology)
	r.graph, m.made[key] = &Graph{Edges: t.Edges}, r
	var err error
	switch {
	case r.Hops == 2:
		r.graph.Edges, err = topology.FromEdges(t.Edges).TwoHops(maxTwoHops)
	case len(columns) > 0:
		r.graph.Links, r.Greatest, err = linksOf(t, columns)
	}
	return err
}

// finish lists the edges of all the rules.
func (m graphMaker) finish() {
	if len(m.made) == 0 {
		return
	}
	all := slices.Clone(m.Edges)
	for _, key := range slices.Sorted(maps.Keys(m.made)) {
		all = append(all, m.made[key].graph.Edges...)
	}
	m.allEdges = topology.Distinct(all)
}

// linksOf takes some columns of a table, and finds the greatest value of each.
func linksOf(t topology.Table, columns []string) (_ map[[2]string]*Link, greatest event.State, _ error) {
	links, distinct := make(map[[2]string]*Link, len(t.Edges)), map[string]*Link{}
	most := make([]event.Field, len(columns))
	for i, edge := range t.Edges {
		fields := make([]event.Field, len(columns))
		for c, name := range columns {
			fields[c] = event.Field{Name: name, Value: t.Values[i][slices.Index(t.Columns, name)]}
			if sign, _ := order(fields[c].Value, most[c].Value); i == 0 || sign > 0 {
				most[c] = fields[c]
			}
		}
		values, err := event.NewState(fields...)
		if err != nil {
			return nil, greatest, err
		}
		key := values.Shape + string(values.Values)
		if distinct[key] == nil {
			distinct[key] = &Link{Edge: values}
		}
		links[topology.Key(edge[0], edge[1])] = distinct[key]
	}
	greatest, err := event.NewState(slices.DeleteFunc(most, func(f event.Field) bool { return !numeric(f.Value) })...)
	return links, greatest, err
}

// GreatestOfBoth returns the Greatest of two topologies together, given that of each.
func GreatestOfBoth(a, b event.State) event.State {
	most := slices.Collect(a.Fields())
	for f := range b.Fields() {
		i := slices.IndexFunc(most, func(o event.Field) bool { return o.Name == f.Name })
		if i < 0 {
			most = append(most, f)
		} else if sign, _ := order(f.Value, most[i].Value); sign > 0 {
			most[i] = f
		}
	}
	// Their names are distinct, and each was in a state.
	both, _ := event.NewState(most...)
	return both
}
