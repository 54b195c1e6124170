//go:build ignore

// This compares the ways of placing processes that journal/decisions/placement.md lists.
// Copy it into internal/cluster/placement without the line above, and run
//
//	go test ./internal/cluster/placement -run Compare -v [-topology FILE]

package placement

import (
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
)

var topologyFile = flag.String("topology", "", "a further graph to place")

// strips cuts one line through the whole graph into equal parts.
func strips(edges [][2]string, shards int) *Plan {
	g, plan := newGraph(edges), &Plan{Shards: shards, Homes: map[string]int{}}
	all := make([]int, len(g.names))
	for v := range all {
		all[v] = v
	}
	for i, v := range g.lineUp(all) {
		plan.Homes[g.names[v]] = i * shards / len(all)
	}
	return plan
}

func ownerByBorder(p *Plan, e [2]string) int { return pairOwner(p.Home(e[0]), p.Home(e[1])) }

func ownerByEdge(p *Plan, e [2]string) int {
	return p.Home(e[crc32.ChecksumIEEE([]byte(e[0]+e[1]))>>7&1])
}

// rate gives the copies per process, and the fullest shard's predicates against the mean.
func rate(edges [][2]string, p *Plan, ownerOf func(*Plan, [2]string) int) string {
	copies, owned := map[string]bool{}, make([]int, p.Shards)
	for _, e := range edges {
		owner := ownerOf(p, e)
		owned[owner]++
		for _, process := range e {
			if p.Home(process) != owner {
				copies[fmt.Sprint(process, "/", owner)] = true
			}
		}
	}
	return fmt.Sprintf("%.2f (%.2f)", float64(len(copies))/float64(len(newGraph(edges).names)), float64(slices.Max(owned)*p.Shards)/float64(len(edges)))
}

func TestCompare(t *testing.T) {
	compare := func(edges [][2]string, shards int) {
		bisected := NewPlan(&rules.Set{Edges: edges}, shards)
		t.Log(len(edges), "edges,", shards, "shards: hash", rate(edges, &Plan{Shards: shards}, ownerByBorder),
			"strips", rate(edges, strips(edges, shards), ownerByBorder),
			"bisection", rate(edges, bisected, ownerByBorder), "by edge", rate(edges, bisected, ownerByEdge))
	}
	compare(hexagons(24, 25).Edges, 3)
	compare(hexagons(24, 25).Edges, 16)
	compare(hexagons(125, 160).Edges, 36)
	if *topologyFile != "" {
		edges, err := topology.Load(*topologyFile)
		if err != nil {
			t.Fatal(err)
		}
		compare(edges, 3)
		compare(edges, 6)
	}
}
