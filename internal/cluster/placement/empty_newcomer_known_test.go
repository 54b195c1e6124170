package placement

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestANewcomerThatMissedItsSplitGetsAReplicaWhenAddedAgain(t *testing.T) {
	bug := knownbug.Open(t, "newcomer-stays-empty")
	add := func(r *Roster) *Roster {
		next, err := r.Change("d", "")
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
	if !seated(young.Bear(0)) {
		t.Fatal("it gets no replica even if it stays up")
	}
	if again := add(young.Bear(0, newcomer)); !seated(again) {
		bug.Shows("it is back, and the shards are %+v", again.Shards)
	}
}
