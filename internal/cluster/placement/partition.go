package placement

import (
	"cmp"
	"slices"
)

// baseWeight is what a process costs beside its edges, in edges. Rates are not
// known when a cluster is made, so its edges stand for a process's load.
const baseWeight = 6

// graph is a topology being cut into parts.
type graph struct {
	names []string
	links [][]int
	// part is each vertex's shard, or the first shard of its range until then.
	part []int
}

// partition cuts the topology into parts of equal weight with short borders.
func partition(edges [][2]string, parts int) map[string]int {
	g := newGraph(edges)
	g.bisect(g.vertices(), 0, parts)
	homes := make(map[string]int, len(g.names))
	for v, name := range g.names {
		homes[name] = g.part[v]
	}
	return homes
}

func newGraph(edges [][2]string) *graph {
	g, ids := new(graph), map[string]int{}
	id := func(name string) int {
		if _, ok := ids[name]; !ok {
			ids[name] = len(g.names)
			g.names, g.links, g.part = append(g.names, name), append(g.links, nil), append(g.part, 0)
		}
		return ids[name]
	}
	for _, edge := range edges {
		a, b := id(edge[0]), id(edge[1])
		g.links[a], g.links[b] = append(g.links[a], b), append(g.links[b], a)
	}
	return g
}

func (g *graph) vertices() []int {
	all := make([]int, len(g.names))
	for v := range all {
		all[v] = v
	}
	return all
}

func (g *graph) weight(v int) int { return baseWeight + len(g.links[v]) }

// bisect deals the vertices to the given number of parts, from first on.
func (g *graph) bisect(vertices []int, first, parts int) {
	if parts == 1 {
		return
	}
	left := parts / 2
	line, cut := g.divide(vertices, float64(left)/float64(parts))
	for _, v := range line[cut:] {
		g.part[v] = first + left
	}
	g.bisect(line[:cut], first, left)
	g.bisect(line[cut:], first+left, parts-left)
}

// divide orders the vertices, and says how many of the first have the given share of their weight.
func (g *graph) divide(vertices []int, share float64) (line []int, cut int) {
	line, total := g.lineUp(vertices), 0
	for _, v := range line {
		total += g.weight(v)
	}
	for left := int(float64(total) * share); cut < len(line) && left > g.weight(line[cut])/2; cut++ {
		left -= g.weight(line[cut])
	}
	return line, cut
}

// lineUp orders each connected piece from one of its far ends to the other, so
// that a cut anywhere runs across the piece and not along it.
func (g *graph) lineUp(vertices []int) []int {
	line, seen := make([]int, 0, len(vertices)), map[int]bool{}
	for _, start := range vertices {
		if seen[start] {
			continue
		}
		piece, _ := g.explore(start)
		piece, near := g.explore(piece[len(piece)-1])
		_, far := g.explore(piece[len(piece)-1])
		slices.SortStableFunc(piece, func(a, b int) int { return cmp.Compare(near[a]-far[a], near[b]-far[b]) })
		for _, v := range piece {
			seen[v] = true
		}
		line = append(line, piece...)
	}
	return line
}

// explore lists what start reaches within its part, nearest first.
func (g *graph) explore(start int) (reached []int, distance map[int]int) {
	reached, distance = []int{start}, map[int]int{start: 0}
	for i := 0; i < len(reached); i++ {
		v := reached[i]
		for _, next := range g.links[v] {
			if _, seen := distance[next]; !seen && g.part[next] == g.part[start] {
				distance[next] = distance[v] + 1
				reached = append(reached, next)
			}
		}
	}
	return reached, distance
}
