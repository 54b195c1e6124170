package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestAReplacementTakesExactlyTheOldNodesSeats(t *testing.T) {
	for nodes := 1; nodes <= 9; nodes++ {
		for shards := 1; shards <= 12; shards++ {
			r := Found(7, strings.Split("abcdefghi"[:nodes], ""), shards)
			for _, old := range r.Members {
				next, err := r.Change("z", old.Address, old.ID)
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

func TestGrowthGivesNoNodeTheHistoryOfTwoFounders(t *testing.T) {
	bug := knownbug.Open(t, "growth-crowds-a-node")
	r, err := Found(7, strings.Split("abcdef", ""), 2).Change("g,h,i", "")
	if err != nil {
		t.Fatal(err)
	}
	all := []int{0, 1}
	for _, parent := range []int{1, 0, 1, 0} {
		all = append(all, len(all))
		r = r.Divide(&Split{Parent: parent}).Bear(0).Settle(all)
	}
	founderOf := map[uint64]int{}
	for shard, seats := range r.Shards {
		founder := slices.Min(r.Lineage(shard))
		for _, id := range seats.Holders {
			if other, has := founderOf[id]; has && other != founder {
				bug.Shows("member %d has the history of both", id)
				return
			}
			founderOf[id] = founder
		}
	}
}
