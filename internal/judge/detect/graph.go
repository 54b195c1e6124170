package detect

import (
	"math"
	"slices"
)

// graph holds the edges of a rule over neighbours that belong here. It follows from the
// rules, and is not saved.
type graph struct {
	// edges holds indexes of guests, none of which is removed while it has one.
	edges  [][2]int32
	guests []*guest
}

// connectEdges gives a join the edges of a topology in place of those that it had.
func (d *Detector) connectEdges(j *join, edges [][2]string) {
	for _, g := range j.guests {
		g.neighbours = nil
	}
	net, indexes := &graph{edges: make([][2]int32, 0, len(edges))}, map[string]int32{}
	j.graph = net
	for i := range edges {
		if !d.owns(j.rule.name, edges[i][:]) {
			continue
		}
		var ends [2]int32
		for s, name := range edges[i] {
			index, known := indexes[name]
			if !known {
				index = int32(len(net.guests))
				indexes[name], net.guests = index, append(net.guests, d.guestOf(j.rule, d.store.Track(name)))
			}
			ends[s], net.guests[index].neighbours = index, append(net.guests[index].neighbours, int32(len(net.edges)))
		}
		net.edges = append(net.edges, ends)
	}
}

// across returns the guest at an edge's other end.
func (net *graph) across(edge int32, g *guest) *guest {
	if first := net.guests[net.edges[edge][0]]; first != g {
		return first
	}
	return net.guests[net.edges[edge][1]]
}

// leads reports whether the topology has an edge that names a first, and then b.
func (net *graph) leads(a, b *guest) bool {
	fewer := a.neighbours
	if len(b.neighbours) < len(fewer) {
		fewer = b.neighbours
	}
	return slices.ContainsFunc(fewer, func(edge int32) bool {
		return net.guests[net.edges[edge][0]] == a && net.guests[net.edges[edge][1]] == b
	})
}

// tellNeighbours alerts the pairs that the guest's newest interval concerns. A guest keeps only
// its open interval, so one that has lately closed another is taken to match. The edges of a
// busy process are therefore raised, and stay so.
func (g *guest) tellNeighbours(d *Detector) {
	r, quiets := g.rule, 0
	r.join.partners(g, func(other *guest) {
		if other.open.Class != never && r.meets(g.open.Class, other.open.Class) && g.shares(other) || other.closed > g.open.Start-r.reach() {
			d.alert(g, other, max(g.open.Start, other.open.Start, other.closed), g.open.Start)
		}
		if quiet(g, other) {
			quiets++
		}
	})
	if quiets == 0 {
		g.doubt(math.MinInt64)
	}
}
