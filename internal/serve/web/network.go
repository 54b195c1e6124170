package web

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// maxEdges bounds what is drawn, and the memory that drawing costs a node.
	maxEdges = 200_000
	// maxClique is the largest `pairs` group whose every edge is drawn from the
	// start. A larger one is a ring, and gains edges as verdicts name them.
	maxClique = 16
	// heatHalfLife is how fast an edge's colour fades after a verdict.
	heatHalfLife = 3 * time.Second
	maxHeat      = 31
	heatShift    = 3
)

// kind is what an edge shows. The page has the same list.
type kind uint8

const (
	kindClear kind = iota
	kindWaiting
	kindUncertain
	kindPossible
	kindProven
	kindCount
)

var kindNames = [kindCount]string{"clear", "waiting", "uncertain", "possible", "proven"}

func kindOf(v *verdict.Verdict) kind {
	switch {
	case v.Status == verdict.Uncertain:
		return kindUncertain
	case v.Proven:
		return kindProven
	default:
		return kindPossible
	}
}

// edge joins two processes that share a predicate.
type edge struct {
	ends [2]int32
	// heat counts recent verdicts of each kind, and fades.
	heat [kindCount]float32
	// cursor names the newest verdict.
	cursor string
}

// network is the graph that the page draws.
type network struct {
	names     []string
	ids       map[string]int32
	edges     []edge
	edgeIDs   map[[2]int32]int
	truncated bool
}

func newNetwork(set *rules.Set) *network {
	n := &network{names: []string{}, ids: map[string]int32{}, edgeIDs: map[[2]int32]int{}}
	if set == nil {
		return n
	}
	for _, e := range set.Edges {
		n.edge(e[0], e[1])
	}
	for _, rule := range set.Rules {
		group := rule.Processes
		if rule.Over == rules.Neighbours {
			continue
		}
		n.ring(group, func(*edge) {})
		if rule.Over == rules.Pairs && len(group) <= maxClique {
			for i := range group {
				for _, other := range group[:i] {
					n.edge(group[i], other)
				}
			}
		}
	}
	return n
}

// ring visits the edges that stand for a predicate: one for a pair, and a ring
// through a wider group. An edge is valid only during the visit.
func (n *network) ring(group []string, visit func(*edge)) {
	for i := range group {
		if i == 1 && len(group) == 2 {
			return
		}
		if e := n.edge(group[i], group[(i+1)%len(group)]); e != nil {
			visit(e)
		}
	}
}

// edge finds or adds an edge. It returns nil once the graph is full.
func (n *network) edge(a, b string) *edge {
	if e := n.find(a, b); e != nil {
		return e
	}
	if len(n.edges) == maxEdges {
		n.truncated = true
		return nil
	}
	ends := ordered(n.id(a), n.id(b))
	n.edgeIDs[ends] = len(n.edges)
	n.edges = append(n.edges, edge{ends: ends})
	return &n.edges[len(n.edges)-1]
}

func (n *network) find(a, b string) *edge {
	i, knowsA := n.ids[a]
	j, knowsB := n.ids[b]
	if index, ok := n.edgeIDs[ordered(i, j)]; ok && knowsA && knowsB {
		return &n.edges[index]
	}
	return nil
}

func ordered(i, j int32) [2]int32 { return [2]int32{min(i, j), max(i, j)} }

func (n *network) id(name string) int32 {
	id, ok := n.ids[name]
	if !ok {
		id = int32(len(n.names))
		n.ids[name], n.names = id, append(n.names, name)
	}
	return id
}

func (n *network) fade(elapsed time.Duration) {
	share := float32(math.Exp2(-elapsed.Seconds() / heatHalfLife.Seconds()))
	for i := range n.edges {
		for k := range n.edges[i].heat {
			n.edges[i].heat[k] *= share
		}
	}
}

// paint returns a byte for each edge: its kind, and above that its strength.
// What holds now has full strength, and covers what happened lately.
func (n *network) paint(status *api.Status) []byte {
	now := map[[2]int32]kind{}
	mark := func(p api.PredicateStatus, k kind) {
		n.ring(p.Processes, func(e *edge) { now[e.ends] = max(now[e.ends], k) })
	}
	for _, p := range status.Uncertain {
		mark(p, kindUncertain)
	}
	for _, p := range status.Violated {
		if mark(p, kindPossible); p.Certainty == kindNames[kindProven] {
			mark(p, kindProven)
		}
	}
	awaited := make([]bool, len(n.names))
	for _, wait := range status.Waiting {
		if id, ok := n.ids[wait.Process]; ok {
			awaited[id] = true
		}
	}
	colours, hottest := make([]byte, len(n.edges)), n.hottest()
	for i := range n.edges {
		e := &n.edges[i]
		k, strength := now[e.ends], byte(maxHeat)
		if awaited[e.ends[0]] || awaited[e.ends[1]] {
			k = kindWaiting
		} else if k == kindClear {
			k, strength = e.lately(hottest)
		}
		colours[i] = byte(k) | strength<<heatShift
	}
	return colours
}

func (n *network) hottest() float32 {
	hottest := float32(1)
	for i := range n.edges {
		hottest = max(hottest, n.edges[i].heat[kindPossible]+n.edges[i].heat[kindProven])
	}
	return hottest
}

// lately gives the edge's commonest recent kind, and a strength relative to the
// busiest edge, so that a network under heavy load still shows contrast.
func (e *edge) lately(hottest float32) (kind, byte) {
	const faded = 0.05
	best, total := kindClear, float32(0)
	for k := kindUncertain; k < kindCount; k++ {
		if total += e.heat[k]; e.heat[k] > max(e.heat[best], faded) {
			best = k
		}
	}
	if best == kindClear {
		return kindClear, 0
	}
	return best, byte(min(total/hottest, 1) * (maxHeat - 1))
}
