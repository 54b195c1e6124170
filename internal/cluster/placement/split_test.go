package placement

import (
	"fmt"
	"maps"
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

func settle(r *Roster) *Roster {
	if r.Born() < len(r.Shards) {
		r = r.Bear(0, nil)
	}
	all := make([]int, len(r.Shards))
	for shard := range all {
		all[shard] = shard
	}
	return r.Settle(all)
}

func heaviest(r *Roster, plan *Plan) float64 {
	borne, _ := r.overloaded(plan.With(r.Splits()).Sizes())
	return slices.Max(slices.Collect(maps.Values(borne)))
}

func TestThreeTimesTheNodesEachBearAboutAThird(t *testing.T) {
	set := gridRules(topology.Hexagonal(600))
	for _, shards := range [][2]int{{1, 3}, {2, 3}, {4, 6}, {5, 6}, {4, 12}} {
		plan := NewPlan(set, shards[0])
		r, _ := Found(7, []string{"a", "b", "c"}, shards[0]).Change("d,e,f,g,h,i", "", nil)
		for r.Wanted = r.Target(shards[1]); r.Moving() > 0; {
			r = settle(r)
			r = r.Grow(NewLayout(plan.With(r.Splits()), set), nil)
		}
		if most := heaviest(r, plan); most > 0.42 {
			t.Errorf("from %d shards towards %d, a node has %.2f of the processes", shards[0], shards[1], most)
		}
	}
}

func TestAShardThatNoSwapRelievesIsSplit(t *testing.T) {
	r := Found(7, []string{"a", "b", "c", "d", "e", "f"}, 2)
	if _, found := r.TooLarge([]float64{10, 11}); found {
		t.Error("an even load splits a shard")
	}
	if shard, found := r.TooLarge([]float64{10, 100}); !found || shard != 1 || r.Balance([]float64{10, 100}, nil) != r {
		t.Errorf("got shard %d, %v", shard, found)
	}
	r.Fixed = true
	if _, found := r.TooLarge([]float64{10, 100}); found {
		t.Error("a fixed count of shards grows")
	}
}
