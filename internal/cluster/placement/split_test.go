package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
)

func gridRules(g topology.Graph) *rules.Set {
	set := &rules.Set{Rules: []rules.Rule{{Name: "r", Over: rules.Neighbours}}}
	for a, neighbours := range g.Neighbours {
		for _, b := range neighbours {
			if a < b {
				set.Edges = append(set.Edges, [2]string{g.Names[a], g.Names[b]})
			}
		}
	}
	return set
}

func TestASplitMovesOnlyTheParentsProcessesAndPredicates(t *testing.T) {
	grid := topology.Hexagonal(600).WithHubs(2, 200, 1)
	set := gridRules(grid)
	pairs := slices.Clone(set.Edges)
	for i := range 300 {
		pairs = append(pairs, [2]string{fmt.Sprint("unnamed", i), grid.Names[i]})
	}
	for _, founders := range []int{1, 3} {
		for l := NewLayout(NewPlan(set, founders), set); l.Shards < 12; {
			s, child := l.NextSplit(12), l.Shards
			next, err := ParsePlan(l.With(append(slices.Clip(l.Splits), s)).Marshal())
			if err != nil {
				t.Fatal(err)
			}
			before := l
			l = NewLayout(next, set)
			stays := func(was, is int) bool { return was == is || was == s.Parent && is == child }
			for i, pair := range pairs {
				owner := l.Owner("r", pair[:])
				if !stays(before.Owner("r", pair[:]), owner) || !stays(before.Home(pair[0]), l.Home(pair[0])) {
					t.Fatalf("splitting %d off %d moved %v elsewhere", child, s.Parent, pair)
				}
				lacks := func(process string) bool { return l.Home(process) != owner && !l.Copies(owner, process) }
				if i < len(set.Edges) && slices.ContainsFunc(pair[:], lacks) {
					t.Fatalf("shard %d owns %v, and lacks one of them", owner, pair)
				}
			}
		}
	}
}

func TestSplitsTowardsACountGiveEqualShardsWithShortBorders(t *testing.T) {
	grid := topology.Hexagonal(6000)
	set := gridRules(grid)
	for _, wanted := range []int{3, 7, 12} {
		l := NewLayout(NewPlan(set, 1), set)
		for l.Shards < wanted {
			l = NewLayout(l.With(append(slices.Clip(l.Splits), l.NextSplit(wanted))), set)
		}
		sizes := make([]int, wanted)
		for _, name := range grid.Names {
			sizes[l.Home(name)]++
		}
		founded := NewLayout(NewPlan(set, wanted), set)
		if slices.Max(sizes)*10 > slices.Min(sizes)*11 || len(l.acrossEdges)*10 > len(founded.acrossEdges)*13 {
			t.Errorf("the shards have %v processes, and %d are copied, against %d if founded so", sizes, len(l.acrossEdges), len(founded.acrossEdges))
		}
	}
}
