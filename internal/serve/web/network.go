package web

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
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
	faded        = 0.05
	maxHeat      = 31
	heatShift    = 3
)

// kind is what an edge shows: one of these, or above them an api.Grade. Where several
// hold, the greatest is shown. The page has the same list.
type kind uint8

const (
	kindClear kind = iota
	kindWaiting
	firstGrade
)

func kindOf(grade api.Grade) kind { return firstGrade + kind(grade) }

// edge joins two processes that share a predicate.
type edge struct {
	ends [2]int32
	// heat counts recent verdicts of each grade, and fades.
	heat [api.Grades]float32
}

// plan is what a network is drawn from.
type plan struct {
	rules *rules.Set
	// members are the running processes, if any rule has a pattern.
	members []string
}

func hasPatterns(set *rules.Set) bool {
	return set != nil && slices.ContainsFunc(set.Rules, func(r rules.Rule) bool { return len(r.Patterns) > 0 })
}

// group lists a rule's processes: those that it names, and the members that it matches.
func (p plan) group(rule *rules.Rule) []string {
	if len(rule.Patterns) == 0 {
		return rule.Processes
	}
	matched := slices.DeleteFunc(slices.Clone(p.members), func(name string) bool { return !rule.Includes(name) })
	return slices.Compact(slices.Sorted(slices.Values(append(matched, rule.Processes...))))
}

// network is the graph that the page draws. It only grows, and is made anew to shrink.
type network struct {
	plan plan
	// serial tells it from other networks, on any node.
	serial    uint32
	names     []string
	ids       map[string]int32
	edges     []edge
	edgeIDs   map[[2]int32]int
	truncated bool
	// planned counts the names that the plan gave. The rest come from verdicts, and
	// outdated says that one of those has nothing left to show.
	planned  int32
	outdated bool
}

func newNetwork(p plan) *network {
	n := &network{plan: p, serial: rand.Uint32(), names: []string{}, ids: map[string]int32{}, edgeIDs: map[[2]int32]int{}}
	if p.rules == nil {
		return n
	}
	for _, e := range p.rules.AllEdges() {
		n.edge(e[0], e[1])
	}
	for _, rule := range p.rules.Rules {
		group := p.group(&rule)
		n.ring(group, func(*edge) {})
		if rule.Over == rules.Pairs && len(group) <= maxClique {
			for i := range group {
				for _, other := range group[:i] {
					if rule.Groups.Pairs(group[i], other) {
						n.edge(group[i], other)
					}
				}
			}
		}
	}
	n.planned = int32(len(n.names))
	return n
}

// following returns the network for a plan, with all that is still warm in this one.
func (n *network) following(p plan) *network {
	if !n.outdated && p.rules == n.plan.rules && slices.Equal(p.members, n.plan.members) {
		return n
	}
	next := newNetwork(p)
	for _, old := range n.edges {
		if k, _ := old.lately(1); k == kindClear {
			continue
		}
		if e := next.edge(n.names[old.ends[0]], n.names[old.ends[1]]); e != nil {
			e.heat = old.heat
		}
	}
	return next
}

func (n *network) version() string { return fmt.Sprintf("%x.%d", n.serial, len(n.edges)) }

// warm notes a verdict about a time that long ago.
func (n *network) warm(v *verdict.Verdict, age time.Duration) {
	if heat, grade := warmth(age), api.GradeOf(v); heat > faded {
		n.among(v.Cited(), v.Processes, func(e *edge) { e.heat[grade] += heat })
	}
}

func warmth(age time.Duration) float32 {
	return float32(math.Exp2(-age.Seconds() / heatHalfLife.Seconds()))
}

// among visits what stands for the processes at fault in a group. If they are only a part of it, each has an
// edge to itself, which colours its dot and no neighbour's.
func (n *network) among(atFault, group []string, visit func(*edge)) {
	if len(atFault) == len(group) {
		n.ring(group, visit)
		return
	}
	for i := range atFault {
		n.ring(atFault[i:i+1], visit)
	}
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
	ends := topology.Key(n.id(a), n.id(b))
	n.edgeIDs[ends] = len(n.edges)
	n.edges = append(n.edges, edge{ends: ends})
	return &n.edges[len(n.edges)-1]
}

func (n *network) find(a, b string) *edge {
	i, knowsA := n.ids[a]
	j, knowsB := n.ids[b]
	if index, ok := n.edgeIDs[topology.Key(i, j)]; ok && knowsA && knowsB {
		return &n.edges[index]
	}
	return nil
}

func (n *network) id(name string) int32 {
	id, ok := n.ids[name]
	if !ok {
		id = int32(len(n.names))
		n.ids[name], n.names = id, append(n.names, name)
	}
	return id
}

func (n *network) fade(elapsed time.Duration) {
	share := warmth(elapsed)
	for i := range n.edges {
		for k := range n.edges[i].heat {
			n.edges[i].heat[k] *= share
		}
	}
}

// paint returns a byte for each edge: its kind, and above that its strength.
// What holds now has full strength, and covers what happened lately.
func (n *network) paint(status *api.Status, cited witnesses) []byte {
	now := map[[2]int32]kind{}
	for _, p := range troubled(status) {
		n.among(cited.atFault(p), p.Processes, func(e *edge) { now[e.ends] = max(now[e.ends], kindOf(p.Grade())) })
	}
	awaited := make([]bool, len(n.names))
	for _, wait := range status.Waiting {
		if id, ok := n.ids[wait.Process]; ok {
			awaited[id] = wait.Predicates > 0 || wait.DoubtfulIn == 0
		}
	}
	colours, hottest := make([]byte, len(n.edges)), n.hottest()
	for i := range n.edges {
		e := &n.edges[i]
		k, strength := now[e.ends], byte(maxHeat)
		if awaited[e.ends[0]] || awaited[e.ends[1]] {
			k = max(k, kindWaiting)
		}
		if k == kindClear {
			k, strength = e.lately(hottest)
		}
		colours[i] = byte(k) | strength<<heatShift
		n.outdated = n.outdated || k == kindClear && e.ends[1] >= n.planned
	}
	return colours
}

// awaited lists the processes that are waited for.
func (n *network) awaited(status *api.Status) []int32 {
	ids := []int32{}
	for _, wait := range status.Waiting {
		if id, ok := n.ids[wait.Process]; ok {
			ids = append(ids, id)
		}
	}
	return ids
}

// hottest is the heat of the edge with most violations.
func (n *network) hottest() float32 {
	hottest := float32(1)
	for i := range n.edges {
		hottest = max(hottest, n.edges[i].total()-n.edges[i].heat[api.GradeUncertain])
	}
	return hottest
}

func (e *edge) total() (heat float32) {
	for _, h := range e.heat {
		heat += h
	}
	return heat
}

// lately gives the edge's commonest recent kind, and a strength relative to the
// busiest edge, so that a network under heavy load still shows contrast.
func (e *edge) lately(hottest float32) (kind, byte) {
	best, most := kindClear, float32(faded)
	for grade := range api.Grades {
		if e.heat[grade] > most {
			best, most = kindOf(grade), e.heat[grade]
		}
	}
	if best == kindClear {
		return kindClear, 0
	}
	return best, byte(min(e.total()/hottest, 1) * (maxHeat - 1))
}
