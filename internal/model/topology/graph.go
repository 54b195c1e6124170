// Package topology reads and generates the graphs that say which processes are
// neighbours.
package topology

import (
	"fmt"
	"slices"
	"strings"
)

// Graph is an undirected graph with no self-loops and no repeated edges.
type Graph struct {
	// Names holds each node's process name.
	Names []string
	// Neighbours lists, in rising order, the nodes next to each node.
	Neighbours [][]int
}

// FromEdges numbers the nodes in order of first appearance. It drops self-loops
// and repeats.
func FromEdges(edges [][2]string) Graph {
	var g Graph
	index := map[string]int{}
	node := func(name string) int {
		i, ok := index[name]
		if !ok {
			i = len(g.Names)
			index[name] = i
			g.Names, g.Neighbours = append(g.Names, name), append(g.Neighbours, nil)
		}
		return i
	}
	for _, e := range edges {
		if e[0] != e[1] {
			g.link(node(e[0]), node(e[1]))
		}
	}
	return g.tidy()
}

// Edges lists each edge once, by name, with the lower-numbered node first.
func (g Graph) Edges() [][2]string {
	var edges [][2]string
	for i, neighbours := range g.Neighbours {
		for _, j := range neighbours {
			if i < j {
				edges = append(edges, [2]string{g.Names[i], g.Names[j]})
			}
		}
	}
	return edges
}

// MaxDegree is the most neighbours that any node has.
func (g Graph) MaxDegree() (degree int) {
	for _, neighbours := range g.Neighbours {
		degree = max(degree, len(neighbours))
	}
	return degree
}

func (g *Graph) link(i, j int) {
	if i != j {
		g.Neighbours[i], g.Neighbours[j] = append(g.Neighbours[i], j), append(g.Neighbours[j], i)
	}
}

func (g Graph) tidy() Graph {
	for i, neighbours := range g.Neighbours {
		slices.Sort(neighbours)
		g.Neighbours[i] = slices.Compact(neighbours)
	}
	return g
}

// Distinct removes self-loops and repeats, either way round, in place. Each
// edge keeps the position and direction of its first mention.
func Distinct(edges [][2]string) [][2]string {
	seen := make(map[[2]string]struct{}, len(edges))
	// A name is kept once, and not with each line that has it.
	names := map[string]string{}
	for i := range edges {
		for s, name := range edges[i] {
			if names[name] == "" {
				kept := strings.Clone(name)
				names[kept] = kept
			}
			edges[i][s] = names[name]
		}
	}
	return slices.DeleteFunc(edges, func(e [2]string) bool {
		key := Key(e[0], e[1])
		_, repeated := seen[key]
		seen[key] = struct{}{}
		return repeated || e[0] == e[1]
	})
}

// TwoHops lists each two nodes that have a neighbour in common, unless there are over most.
func (g Graph) TwoHops(most int) (pairs [][2]string, _ error) {
	// A dense graph finds each pair many times over, so the work needs a limit of its own.
	paths, mostPaths := 0, 100*most
	for _, neighbours := range g.Neighbours {
		paths += len(neighbours) * (len(neighbours) - 1) / 2
	}
	if paths > mostPaths {
		return nil, fmt.Errorf("the topology has %d paths of two hops; the limit is %d", paths, mostPaths)
	}
	reachedFrom := slices.Repeat([]int{-1}, len(g.Names))
	for i, neighbours := range g.Neighbours {
		for _, between := range neighbours {
			for _, j := range g.Neighbours[between] {
				if j > i && reachedFrom[j] != i {
					reachedFrom[j], pairs = i, append(pairs, [2]string{g.Names[i], g.Names[j]})
				}
			}
		}
		if len(pairs) > most {
			return nil, fmt.Errorf("over %d pairs are two hops apart, which is the limit", most)
		}
	}
	return pairs, nil
}
