package programs

import (
	"slices"

	"github.com/skewmon/skewmon/lab"
)

func init() {
	lab.Register("spanning-tree", func(s lab.Setup) (lab.Program, error) {
		return tree{s.Neighbours, distances(s.Neighbours)}, nil
	})
}

// tree is the breadth-first spanning tree of Dolev, Israeli and Moran. Its root is the
// lowest tower of each connected part. Any other hangs from its shallowest neighbour.
type tree struct {
	neighbours [][]int
	// distance is from the root. A tower uses its own only to know whether it is the root.
	distance []int32
}

const (
	parent = id + 1 + iota
	depth
)

func distances(neighbours [][]int) []int32 {
	distance := slices.Repeat([]int32{-1}, len(neighbours))
	for root := range neighbours {
		if distance[root] >= 0 {
			continue
		}
		distance[root] = 0
		for queue := []int{root}; len(queue) > 0; queue = queue[1:] {
			for _, n := range neighbours[queue[0]] {
				if distance[n] < 0 {
					distance[n], queue = distance[queue[0]]+1, append(queue, n)
				}
			}
		}
	}
	return distance
}

func (tree) Fields() []string { return []string{"id", "parent", "depth"} }

// Conflict holds for a shorter way to the root, or a depth that does not follow from the parent's.
func (tree) Conflict() string {
	return "a.depth > b.depth + 1 || a.parent == b.id && a.depth != b.depth + 1"
}

func (p tree) Arbitrary(t *lab.Tower) lab.State {
	return lab.State{id: int32(t.ID), parent: anyNeighbour(t), depth: t.Rand.Int32N(int32(len(p.distance)))}
}

func (p tree) Enabled(t *lab.Tower) bool { return p.Step(t) != t.State }

func (p tree) Step(t *lab.Tower) lab.State {
	next := lab.State{id: int32(t.ID), parent: nobody}
	if p.distance[t.ID] == 0 {
		return next
	}
	for i, n := range t.View {
		// Between equals it keeps its parent, so that a good tree stays as it is.
		if i == 0 || n[depth]+1 < next[depth] || n[depth]+1 == next[depth] && n[id] == t.State[parent] {
			next[parent], next[depth] = n[id], n[depth]+1
		}
	}
	return next
}

func (p tree) Legitimate(all []lab.State) bool {
	for tower, s := range all {
		attached := s[parent] == nobody
		if p.distance[tower] > 0 {
			attached = slices.Contains(p.neighbours[tower], int(s[parent])) && p.distance[s[parent]] == s[depth]-1
		}
		if !attached || s[depth] != p.distance[tower] {
			return false
		}
	}
	return true
}
