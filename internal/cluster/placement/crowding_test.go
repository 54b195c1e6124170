package placement

import (
	"slices"
	"strings"
	"testing"
)

func TestAReplacementTakesExactlyTheOldNodesSeats(t *testing.T) {
	for nodes := 1; nodes <= 9; nodes++ {
		for shards := 1; shards <= 12; shards++ {
			r := Found(7, strings.Split("abcdefghi"[:nodes], ""), shards)
			for _, old := range r.Members {
				next, err := r.Change("z", old.Address, nil, old.ID)
				if err != nil {
					t.Fatal(err)
				}
				for shard, seats := range next.Shards {
					var want []uint64
					if slices.Contains(r.Shards[shard].Holders, old.ID) {
						want = []uint64{next.LastID}
					}
					if !slices.Equal(seats.Coming, want) {
						t.Fatalf("%s of %d nodes is replaced, and shard %d of %d goes to %v", old.Address, nodes, shard, shards, seats.Coming)
					}
				}
			}
		}
	}
}

// founders is the Room of a cluster whose history is all from before any split. Each founder's takes its given part of a node.
func founders(r *Roster, parts ...float64) Room {
	return func(shards []int) (fill Fill) {
		for founder, part := range parts {
			if slices.ContainsFunc(shards, func(shard int) bool { return slices.Min(r.Lineage(shard)) == founder }) {
				fill.All += part
			}
		}
		return Fill{fill.All, fill.All}
	}
}

func settled(r *Roster) *Roster {
	var all []int
	for shard := range r.Shards {
		all = append(all, shard)
	}
	return r.Settle(all)
}

func wantNoneCrowded(t *testing.T, r *Roster, room Room) {
	t.Helper()
	for _, id := range r.staying() {
		if shards := shardsOn(r.holders(), id); room(shards).All > 1 {
			t.Fatalf("member %d of %d has the shards %v of %d", id, len(r.Members), shards, len(r.Shards))
		}
	}
}

func TestGrowthGivesNoNodeTheHistoryOfTwoFounders(t *testing.T) {
	for _, added := range []string{"g", "g,h", "g,h,i", "g,h,i,j,k,l"} {
		r := Found(7, strings.Split("abcdef", ""), 2)
		r, err := r.Change(added, "", founders(r, 0.7, 0.7))
		if err != nil {
			t.Fatal(err)
		}
		for _, parent := range []int{1, 0, 1, 0} {
			r = r.Divide(&Split{Parent: parent})
			r = settled(r.Bear(0, founders(r, 0.7, 0.7)))
			wantNoneCrowded(t, r, founders(r, 0.7, 0.7))
		}
		if slices.ContainsFunc(r.Members, func(m Member) bool { return r.Held(m.ID) == 0 }) {
			t.Errorf("one of %s has no replica", added)
		}
		r = settled(r.Even(founders(r, 0.4, 0.4)))
		if r.Even(nil) != r {
			t.Errorf("the nodes are uneven after adding %s, though all fits", added)
		}
	}
}

func TestADrainGivesTheLargestShardItsOnlyReceiver(t *testing.T) {
	r := Found(7, strings.Split("abcdef", ""), 4)
	for shard, holders := range [][]uint64{{1, 2, 3}, {1, 2, 3}, {5, 6, 2}, {5, 6, 3}} {
		r.Shards[shard].Holders = holders
	}
	r.Shards = append(r.Shards, Seats{Holders: []uint64{4, 5, 6}})
	room := founders(r, 0.2, 0.6, 0.1, 0.1, 0.3)
	next, err := r.Change("", "a", room)
	if err != nil {
		t.Fatal(err)
	}
	wantNoneCrowded(t, next, room)
}

func TestNoSwapIsMadeThatWouldExpireHistory(t *testing.T) {
	r, load := Found(7, strings.Split("abcdef", ""), 4), []float64{100, 1, 100, 1}
	if r.Balance(load, founders(r, 0.4, 0.4, 0.4, 0.4)) == r {
		t.Error("a swap that fits is not made")
	}
	if next := r.Balance(load, founders(r, 0.1, 0.1, 0.85, 0.85)); next != r {
		wantNoneCrowded(t, next, founders(r, 0.1, 0.1, 0.85, 0.85))
	} else {
		t.Error("no swap is made, though some fit")
	}
	if r.Balance(load, founders(r, 0.6, 0.6, 0.6, 0.6)) != r {
		t.Error("a swap is made, though none fits")
	}
}
