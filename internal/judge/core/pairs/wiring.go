package pairs

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
)

// connectStep is about how many edges a step handles while it connects a graph.
const connectStep = 1 << 15

// wiring is a graph's edges.
type wiring struct {
	// edges is sorted by owner, and then by partner.
	edges []edge
	// incident lists, by member, its edges.
	incident [][]incidence
}

// incidence is the index of an edge, and its other member.
type incidence struct{ edge, partner int32 }

// add appends an edge.
func (w *wiring) add(e edge) {
	i := int32(len(w.edges))
	w.edges = append(w.edges, e)
	w.incident[e.owner] = append(w.incident[e.owner], incidence{i, e.partner})
	w.incident[e.partner] = append(w.incident[e.partner], incidence{i, e.owner})
}

func compareEdges(a, b edge) int {
	return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.partner, b.partner))
}

// between returns the index of two members' edge, if they have one.
func (w *wiring) between(a, b int32) (int, bool) {
	if i, found := slices.BinarySearchFunc(w.edges, edge{owner: a, partner: b}, compareEdges); found {
		return i, true
	}
	return slices.BinarySearchFunc(w.edges, edge{owner: b, partner: a}, compareEdges)
}

// connector makes a new wiring from the old one and a topology, a little at a time. It changes neither.
type connector struct {
	*graph
	topology rules.Graph
	// at is the label from which the topology applies, and steps counts the work so far.
	at    int64
	steps int
	// pass and item say where that has come to.
	pass, item int

	members map[string]int32
	// ends has the members of each of the topology's edges, and kept says which of the old edges are among them.
	ends    [][2]int32
	kept    []bool
	degrees []int32
	owned   [][]edge
	changed map[change]*terms
	made    wiring
}

// change is what a new topology does to the edges that have the same terms.
type change struct {
	old     *terms
	link    *rules.Link
	dropped bool
}

// Amend implements kernel.Kernel.
func (g *graph) Amend(at int64) { g.Rewire(g.Env.Rules.GraphOf(g.Rule), at) }

// Rewire gives the rule another topology from a label on, which no mark may have passed. Edges that are in both go on
// as they were. All its processes must be seated before the next step.
func (g *graph) Rewire(topology rules.Graph, at int64) {
	for g.connecting != nil && !g.connect(connectStep) { //nolint:revive // The work is in the condition.
	}
	g.connecting = &connector{graph: g, topology: topology, at: at}
}

// connect does some more of a connector's work, and reports whether that is all.
func (g *graph) connect(budget int) (done bool) {
	c := g.connecting
	if c.steps == 0 {
		c.begin()
	}
	c.steps++
	// Each takes an item, and returns its cost.
	passes := []struct {
		items int
		do    func(int) int
	}{{len(c.ends), c.resolve}, {len(c.ends), c.assign}, {len(c.kept), c.carry}, {len(c.owned), c.collect}}
	for ; c.pass < len(passes); c.pass, c.item = c.pass+1, 0 {
		for p := passes[c.pass]; c.item < p.items; c.item++ {
			if budget <= 0 {
				return false
			}
			budget -= p.do(c.item)
		}
	}
	// Members may have been seated meanwhile.
	c.made.incident = append(c.made.incident, make([][]incidence, len(g.seats)-len(c.made.incident))...)
	g.wiring, g.connecting = c.made, nil
	g.quiet = g.quiet || len(g.edges) > g.Env.LargeGroup*g.Env.LargeGroup
	g.rewiredAt, g.untidy = c.at, g.untidy || len(c.kept) > 0
	g.listEdges()
	return true
}

// listEdges sets what the graph knows of its edges by their indexes.
func (g *graph) listEdges() {
	g.waiting, g.loud = g.waiting[:0], nil
	for i := range g.edges {
		g.list(int32(i))
	}
}

// filter drops some edges, with no verdict.
func (g *graph) filter(drops func(*edge) bool) {
	old := g.edges
	g.edges = old[:0]
	for m := range g.incident {
		g.incident[m] = g.incident[m][:0]
	}
	for i := range old {
		if !drops(&old[i]) {
			g.add(old[i])
		}
	}
	clear(old[len(g.edges):])
	g.listEdges()
}

// tidy drops the edges that are over, and releases the members that a change of rules took out once they have none left.
func (g *graph) tidy() {
	if !g.untidy || g.Env.Now() < g.tidyAt || g.connecting != nil || g.Hold < column.Dusk {
		return
	}
	g.tidyAt, g.untidy = g.Env.Now()+time.Second, false
	some := false
	for i := range g.edges {
		if e := &g.edges[i]; g.over(e) {
			some = true
		} else if e.terms.last().Hi < column.Dusk {
			g.untidy = true
		}
	}
	if some {
		g.filter(g.over)
	}
	for m := range g.Everyone {
		if g.Members[m].Absent() != nil && len(g.incident[m]) == 0 {
			g.release(m)
		}
	}
}

// PairedSince implements kernel.Sparse.
func (g *graph) PairedSince(m int32) int64 {
	since := int64(column.Dusk)
	if g.connecting != nil {
		since = g.connecting.at
	}
	for _, in := range g.incident[m] {
		since = min(since, g.edges[in.edge].terms.begin())
	}
	return since
}

// Divide implements kernel.Divisible.
func (g *graph) Divide() {
	g.filter(func(e *edge) bool { return !g.owns(e.owner, e.partner) })
	if c := g.connecting; c != nil {
		g.connecting = &connector{graph: g, topology: c.topology, at: c.at}
	}
}

func (c *connector) begin() {
	seats := len(c.seats)
	c.members, c.changed = make(map[string]int32, seats), map[change]*terms{}
	for m := range c.Everyone {
		c.members[c.Members[m].Track.Name] = m
	}
	c.ends, c.kept = make([][2]int32, len(c.topology.Edges)), make([]bool, len(c.edges))
	c.degrees, c.owned = make([]int32, seats), make([][]edge, seats)
	c.made = wiring{make([]edge, 0, len(c.ends)), make([][]incidence, seats)}
}

// resolve finds the members of one of the topology's edges.
func (c *connector) resolve(i int) int {
	for end, name := range c.topology.Edges[i] {
		m := c.members[name]
		c.ends[i][end] = m
		c.degrees[m]++
	}
	return 1
}

// assign gives it an owner, unless it is an old one.
func (c *connector) assign(i int) int {
	a, b, names := c.ends[i][0], c.ends[i][1], c.topology.Edges[i]
	if !c.owns(a, b) {
		return 1
	}
	e := edge{owner: a, partner: b, basis: measured}
	old, found := c.between(a, b)
	switch {
	case found:
		e, c.kept[old] = c.edges[old], true
	case c.degrees[b] > 2*c.degrees[a] || c.degrees[a] <= 2*c.degrees[b] && b < a:
		e.owner, e.partner, e.flipped = b, a, true
	}
	e.terms = c.termsAfter(change{old: e.terms, link: c.topology.Links[topology.Key(names[0], names[1])]})
	c.owned[e.owner] = append(c.owned[e.owner], e)
	return 1
}

// carry keeps an old edge that the topology lacks, until all its time is published.
func (c *connector) carry(i int) int {
	e := c.edges[i]
	if c.kept[i] || c.over(&e) {
		return 1
	}
	e.terms = c.termsAfter(change{old: e.terms, dropped: true})
	c.owned[e.owner] = append(c.owned[e.owner], e)
	c.degrees[e.owner]++
	c.degrees[e.partner]++
	return 1
}

// over reports whether an edge was dropped, and has nothing left to publish.
func (g *graph) over(e *edge) bool {
	end := e.terms.last().Hi
	switch {
	case end == column.Dusk:
		return false
	case e.line != nil:
		return e.line.seen > end && !e.line.busy
	case g.begin(e) == column.Dusk:
		return end <= g.Env.Expired()
	}
	return g.begin(e) > end || min(g.seats[e.owner].published, g.seats[e.partner].published) > end
}

// collect puts one owner's edges in their places.
func (c *connector) collect(owner int) int {
	edges := c.owned[owner]
	slices.SortFunc(edges, compareEdges)
	for _, e := range edges {
		for _, m := range [...]int32{e.owner, e.partner} {
			if c.made.incident[m] == nil {
				c.made.incident[m] = make([]incidence, 0, c.degrees[m])
			}
		}
		c.made.add(e)
	}
	c.owned[owner] = nil
	return 1 + len(edges)
}

func (c *connector) termsAfter(ch change) *terms {
	t := c.changed[ch]
	if t == nil {
		t = ch.apply(c.at)
		c.changed[ch] = t
	}
	return t
}

func (ch change) apply(at int64) *terms {
	var periods []period
	if ch.old != nil {
		last := ch.old.last()
		lasts := last.Hi == column.Dusk
		if ch.dropped && !lasts || !ch.dropped && lasts && sameLink(last.link, ch.link) {
			return ch.old
		}
		periods = slices.Clone(ch.old.periods)
		periods[len(periods)-1].Hi = min(last.Hi, at)
	}
	if !ch.dropped {
		periods = append(periods, period{event.Range{Lo: at, Hi: column.Dusk}, ch.link})
	}
	return &terms{periods}
}

func sameLink(a, b *rules.Link) bool {
	return a == b || a != nil && b != nil && a.Edge.Equal(b.Edge)
}
