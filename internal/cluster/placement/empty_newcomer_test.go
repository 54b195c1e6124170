package placement

import (
	"slices"
	"strings"
	"testing"
)

func TestANewcomerThatMissedItsSplitGetsAReplicaWhenAddedAgain(t *testing.T) {
	add := func(r *Roster) *Roster {
		next, err := r.Change("d", "", nil)
		if err != nil {
			t.Fatal(err)
		}
		return next
	}
	young := add(Found(7, []string{"a", "b", "c"}, 1)).Divide(&Split{})
	newcomer := young.Members[3].ID
	seated := func(r *Roster) bool {
		return slices.ContainsFunc(r.Shards, func(s Seats) bool { return slices.Contains(s.Holders, newcomer) })
	}
	if !seated(young.Bear(0, nil)) {
		t.Fatal("it gets no replica even if it stays up")
	}
	if again := add(young.Bear(0, nil, newcomer)); !seated(again) {
		t.Errorf("it is back, and the shards are %+v", again.Shards)
	}
}

// So it cannot fight with the balancer, and a node that keeps restarting causes no endless moves.
func TestEveningOutEnds(t *testing.T) {
	for nodes := 1; nodes <= 9; nodes++ {
		for shards := 1; shards <= 12; shards++ {
			r := Found(7, strings.Split("abcdefghi"[:nodes], ""), shards)
			if r.Even(nil) != r {
				t.Fatalf("%d shards on %d nodes move from the start", shards, nodes)
			}
			grown, err := r.Change("z", "", nil, r.LastID+1)
			if err != nil {
				t.Fatal(err)
			}
			all := make([]int, shards)
			for shard := range all {
				all[shard] = shard
			}
			if even := grown.Settle(all).Even(nil).Settle(all); even.Even(nil) != even || even.Even(nil, 1) != even {
				t.Fatalf("%d shards on %d nodes move twice", shards, nodes+1)
			}
		}
	}
}
