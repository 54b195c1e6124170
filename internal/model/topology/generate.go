package topology

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// towers returns n unconnected nodes named tower-0, tower-1 and so on.
func towers(n int) Graph {
	g := Graph{Names: make([]string, n), Neighbours: make([][]int, n)}
	for i := range n {
		g.Names[i] = "tower-" + strconv.Itoa(i)
	}
	return g
}

// circulant links every node to those that lie the given steps further on.
func circulant(n int, steps ...int) Graph {
	g := towers(n)
	for i := range n {
		for _, step := range steps {
			g.link(i, (i+step)%n)
		}
	}
	return g.tidy()
}

// Ring joins n towers in a circle.
func Ring(n int) Graph { return circulant(n, 1) }

// Hexagonal lays n towers on a hexagonal grid, in rows of about √n. The grid
// wraps around, so that from 9 towers on each has exactly six neighbours.
func Hexagonal(n int) Graph {
	row := int(math.Sqrt(float64(n)))
	return circulant(n, 1, row, row+1)
}

// Geometric scatters n towers over a square and links those within the radius
// that gives a tower away from the border the given mean degree.
func Geometric(n int, degree float64, seed uint64) Graph {
	type point struct{ x, y float64 }
	random := rand.New(rand.NewPCG(seed, 1))
	points := make([]point, n)
	for i := range points {
		points[i] = point{random.Float64(), random.Float64()}
	}
	slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.x, b.x) })
	g, radius := towers(n), math.Sqrt(degree/(math.Pi*float64(n)))
	for i, p := range points {
		for j := i + 1; j < n && points[j].x-p.x <= radius; j++ {
			if math.Hypot(points[j].x-p.x, points[j].y-p.y) <= radius {
				g.link(i, j)
			}
		}
	}
	return g.tidy()
}

// WithHubs returns a copy of g in which count evenly spaced nodes, starting
// with node 0, are linked to random others until they have degree neighbours.
func (g Graph) WithHubs(count, degree int, seed uint64) Graph {
	n := len(g.Names)
	out := Graph{Names: g.Names, Neighbours: make([][]int, n)}
	for i := range n {
		out.Neighbours[i] = slices.Clone(g.Neighbours[i])
	}
	random := rand.New(rand.NewPCG(seed, 2))
	count = min(count, n)
	for k := range count {
		hub := k * n / count
		for _, other := range random.Perm(n) {
			if len(out.Neighbours[hub]) >= degree {
				break
			}
			if !slices.Contains(out.Neighbours[hub], other) {
				out.link(hub, other)
			}
		}
	}
	return out.tidy()
}
