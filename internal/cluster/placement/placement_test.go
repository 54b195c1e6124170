package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// hexagons is a grid in which inner towers have six neighbours.
func hexagons(rows, columns int) *rules.Set {
	set := &rules.Set{Rules: []rules.Rule{{Name: "near", Over: rules.Neighbours}}}
	for r := range rows {
		for c := range columns {
			for _, to := range [][2]int{{r, c + 1}, {r + 1, c}, {r + 1, c + r%2*2 - 1}} {
				if to[0] < rows && 0 <= to[1] && to[1] < columns {
					set.Edges = append(set.Edges, [2]string{fmt.Sprint("t", r*columns+c), fmt.Sprint("t", to[0]*columns+to[1])})
				}
			}
		}
	}
	return set
}

// cost gives the copies per process, and the fullest shard against the mean.
func cost(plan *Plan, set *rules.Set, towers int) (copies, fullest float64) {
	layout, held := NewLayout(plan, set), make([]float64, plan.Shards)
	for i := range towers {
		name := fmt.Sprint("t", i)
		held[plan.Home(name)]++
		for shard := range plan.Shards {
			if layout.Copies(shard, name) {
				copies++
			}
		}
	}
	return copies / float64(towers), slices.Max(held) * float64(plan.Shards) / float64(towers)
}

func TestNeighboursArePlacedTogetherAndEvenly(t *testing.T) {
	for _, c := range []struct{ rows, columns, shards int }{{24, 25, 3}, {24, 25, 6}, {24, 25, 16}, {125, 160, 36}} {
		set, towers := hexagons(c.rows, c.columns), c.rows*c.columns
		copies, fullest := cost(NewPlan(set, c.shards), set, towers)
		hashed, _ := cost(&Plan{Shards: c.shards}, set, towers)
		t.Logf("%d towers, %d shards: %.3f copies each (%.3f if hashed), fullest shard %.2f", towers, c.shards, copies, hashed, fullest)
		if copies > hashed/4 || fullest > 1.15 {
			t.Error("the placement is poor")
		}
	}
}

func TestPlanSurvivesItsStoredForm(t *testing.T) {
	plan := NewPlan(hexagons(5, 5), 4)
	again, err := ParsePlan(plan.Marshal())
	if err != nil || !reflect.DeepEqual(again.Homes, plan.Homes) {
		t.Fatalf("got %v, %v", again, err)
	}
	if _, err := ParsePlan([]byte(`{"version":99,"shards":1}`)); err == nil {
		t.Error("a plan of another version was accepted")
	}
}

func TestAnOwnerSeesEveryProcessOfItsPredicates(t *testing.T) {
	seed, set := withHubs(hexagons(18, 18), 324, 2), withHubs(hexagons(20, 20), 400, 2)
	group := []string{"t1", "t20", "t200", "t399", "db-1", "db-2"}
	set.Rules = append(set.Rules,
		rules.Rule{Name: "two", Over: rules.Pairs, Processes: group},
		rules.Rule{Name: "glob", Over: rules.Pairs, Patterns: []string{"db-*"}},
		rules.Rule{Name: "every", Over: rules.All, Processes: group})
	for shards := 1; shards <= 16; shards++ {
		layout := NewLayout(NewPlan(seed, shards), set)
		check := func(rule string, processes ...string) {
			owner := layout.Owner(rule, processes)
			for _, p := range processes {
				if layout.Home(p) != owner && (!layout.Copies(owner, p) || !slices.Contains(layout.Sources(owner), layout.Home(p))) {
					t.Errorf("%d shards: shard %d owns %s%v but does not see %s", shards, owner, rule, processes, p)
				}
			}
		}
		for _, edge := range set.Edges {
			check("near", edge[:]...)
		}
		for i, a := range group {
			for _, b := range group[:i] {
				check("two", a, b)
			}
			check("glob", fmt.Sprint("db-", i), "db-new")
		}
		check("every", group...)
	}
}

func TestSpreadIsEvenAndMovesLittle(t *testing.T) {
	nodes := []int{1, 2, 3}
	sets := Spread(make([][]int, 12), nodes, nil)
	for _, next := range [][]int{{1, 2, 3, 4}, {1, 2, 3, 4, 5, 6}, {2, 3, 4, 5, 6}, {2, 3, 4}} {
		before := sets
		sets = Spread(before, next, nil)
		held, leads, moved := map[int]int{}, map[int]int{}, 0
		for shard, set := range sets {
			if len(slices.Compact(slices.Sorted(slices.Values(set)))) != Replicas {
				t.Fatalf("shard %d is on %v", shard, set)
			}
			leads[set[0]]++
			moved += len(outside(set, before[shard]))
			for _, node := range set {
				held[node]++
			}
		}
		share := len(sets) * Replicas / len(next)
		for _, node := range next {
			if held[node] < share || held[node] > share+1 || leads[node] > len(sets)/len(next)+1 {
				t.Errorf("among %v, node %d holds %d replicas and leads %d", next, node, held[node], leads[node])
			}
		}
		if changed := len(outside(next, nodes)) + len(outside(nodes, next)); moved > changed*(share+1) {
			t.Errorf("going from %v to %v moved %d replicas", nodes, next, moved)
		}
		nodes = next
	}
}

func TestDefaultShards(t *testing.T) {
	for _, c := range []struct{ nodes, cores, processes, want int }{
		{1, 1, 0, 1}, {3, 2, 600, 1}, {3, 8, 1500, 1}, {3, 8, 1800, 3}, {3, 8, 2900, 4}, {9, 8, 4800, 9}, {3, 4, 2000, 1}, {3, 4, 5000, 2}, {3, 2, 50000, 1}, {3, 32, 5000, 8}, {9, 8, 3000, 6}, {3, 32, 3, 1}, {9, 2, 3, 3}, {18, 8, 20000, 24},
	} {
		group := rules.Rule{Over: rules.All}
		for i := range c.processes {
			group.Processes = append(group.Processes, fmt.Sprint("t", i))
		}
		if got := DefaultShards(c.nodes, c.cores, &rules.Set{Rules: []rules.Rule{group}}); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestANodeGetsOneReplicaWhereHubsReachMostProcesses(t *testing.T) {
	plain, hubbed := DefaultShards(9, 8, hexagons(60, 75)), DefaultShards(9, 8, withHubs(hexagons(60, 75), 4500, 3))
	if plain <= 3 || hubbed != 3 {
		t.Errorf("nine nodes get %d shards without hubs, and %d with them", plain, hubbed)
	}
}

// withHubs links each of the first few towers to 300 others from all over the grid.
func withHubs(set *rules.Set, towers, hubs int) *rules.Set {
	random := rand.New(rand.NewPCG(1, 2))
	for hub := range hubs {
		for _, other := range random.Perm(towers - hubs)[:300] {
			set.Edges = append(set.Edges, [2]string{fmt.Sprint("t", hub), fmt.Sprint("t", hubs+other)})
		}
	}
	return set
}

func TestHubsAreSpreadAndLeaveTheRestWhole(t *testing.T) {
	const hubs = 3
	for _, c := range []struct{ rows, columns, shards int }{{24, 25, 3}, {125, 160, 36}} {
		towers := c.rows * c.columns
		plain, set := hexagons(c.rows, c.columns), withHubs(hexagons(c.rows, c.columns), towers, hubs)
		plan := NewPlan(set, c.shards)
		without, _ := cost(NewPlan(plain, c.shards), plain, towers)
		copies, _ := cost(plan, set, towers)
		layout, owned, homes := NewLayout(plan, set), make([]float64, c.shards), map[int]bool{}
		for _, edge := range set.Edges {
			owned[layout.Owner("near", edge[:])] += float64(c.shards) / float64(len(set.Edges))
		}
		for hub := range hubs {
			homes[plan.Home(fmt.Sprint("t", hub))] = true
		}
		t.Logf("%d towers, %d shards: %.3f copies each (%.3f without hubs), hubs on %d shards, most predicates %.2f",
			towers, c.shards, copies, without, len(homes), slices.Max(owned))
		if copies > 1.3*without || len(homes) < hubs || slices.Max(owned) > 1.15 {
			t.Error("the placement is poor")
		}
	}
}

func TestAStarStaysWithItsHub(t *testing.T) {
	const stars, points = 4, 100
	set := &rules.Set{Rules: []rules.Rule{{Name: "near", Over: rules.Neighbours}}}
	for i := stars; i < stars*(points+1); i++ {
		set.Edges = append(set.Edges, [2]string{fmt.Sprint("t", i%stars), fmt.Sprint("t", i)})
	}
	if copies, fullest := cost(NewPlan(set, stars), set, stars*(points+1)); copies > 0 || fullest > 1.05 {
		t.Errorf("%.3f copies each, and the fullest shard has %.2f of the mean", copies, fullest)
	}
}
