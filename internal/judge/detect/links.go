package detect

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// pairing says which pairs a version of a rule has, and what it knows of each. Edges may come
// and go within a version, but their values stay, so that old time can be judged late.
type pairing struct {
	groups *rules.Groups
	graph  rules.Graph
	// former holds the values of the edges that it has had and that the newest rules lack.
	former map[[2]string]*rules.Link
}

// spareFormer is by how many former edges may outnumber present ones.
const spareFormer = 1000

// admits reports whether the version can take a graph, or must give way to a new one.
func (p *pairing) admits(next rules.Graph) bool {
	for key, link := range next.Links {
		if old := p.valuesOf(key); old != nil && !old.Edge.Equal(link.Edge) {
			return false
		}
	}
	return len(p.former) <= len(p.graph.Links)+spareFormer || p.graph.Equal(next)
}

// setGraph takes one that the version admits, or none if it has ended.
func (p *pairing) setGraph(next rules.Graph) {
	if p.former == nil && len(p.graph.Links) > 0 {
		p.former = map[[2]string]*rules.Link{}
	}
	maps.Copy(p.former, p.graph.Links)
	maps.DeleteFunc(p.former, func(key [2]string, _ *rules.Link) bool { return next.Links[key] != nil })
	p.graph = next
}

func (p *pairing) valuesOf(edge [2]string) *rules.Link {
	if link := p.graph.Links[edge]; link != nil {
		return link
	}
	return p.former[edge]
}

// byWays holds the links that have no values.
var byWays = [...]rules.Link{rules.RoleA: {First: rules.RoleA}, rules.RoleB: {First: rules.RoleB}, rules.RoleA | rules.RoleB: {}}

func (p *pairing) linkOf(two []*track.Track) *rules.Link {
	if link := p.valuesOf(topology.Key(two[0].Name, two[1].Name)); link != nil {
		return link
	}
	return &byWays[p.groups.Ways(two[0].Name, two[1].Name)]
}

// judgesLike reports whether two versions of a rule have the same condition for two processes.
func (r *rule) judgesLike(o *rule, two []*track.Track) bool {
	if len(two) != 2 {
		return r.terms == o.terms
	}
	// What a change does to other pairs is nothing to this one.
	theirs := o.terms
	theirs.sides, theirs.greatest = r.sides, r.greatest
	link, other := r.pairing.linkOf(two), o.pairing.linkOf(two)
	return r.terms == theirs && link.First == other.First && link.Edge.Equal(other.Edge)
}

func (p *pair) ownLink() *rules.Link {
	if p.link == nil {
		p.link = p.rule.pairing.linkOf(p.track[:])
	}
	return p.link
}

// linkFrom returns the pair's link, with one of its sides first.
func (p *pair) linkFrom(side int) rules.Link {
	if side == 0 {
		return *p.ownLink()
	}
	return p.ownLink().Reversed()
}

// visit leaves out the graph, which follows from the rules.
func (p *pairing) visit(c *serial.Codec) {
	edges := slices.SortedFunc(maps.Keys(p.former), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	if c.Reading() {
		p.former = map[[2]string]*rules.Link{}
	}
	serial.Slice(c, &edges, func(edge *[2]string) {
		var values storedState
		if !c.Reading() {
			values = stored(p.former[*edge].Edge)
		}
		c.String(&edge[0])
		c.String(&edge[1])
		values.visit(c)
		if c.Reading() {
			p.former[*edge] = &rules.Link{Edge: values.state()}
		}
	})
}

// storedState is a state that can be compared with ==.
type storedState struct{ shape, values string }

func stored(s event.State) storedState { return storedState{s.Shape, string(s.Values)} }

func (s storedState) state() event.State {
	return event.State{Shape: s.shape, Values: []byte(s.values)}
}

func (s *storedState) visit(c *serial.Codec) {
	c.String(&s.shape)
	c.String(&s.values)
}
