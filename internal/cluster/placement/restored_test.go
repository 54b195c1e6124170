package placement

import (
	"slices"
	"strings"
	"testing"
)

func TestARestoreCrowdsNoNodeUnlessThereAreFewer(t *testing.T) {
	r := Found(7, strings.Split("abcdef", ""), 2)
	r, err := r.Change("g,h,i", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, parent := range []int{1, 0, 1, 0} {
		r = r.Divide(&Split{Parent: parent})
		r = settled(r.Bear(0, founders(r, 0.7, 0.7)))
	}
	for nodes := 1; nodes <= 12; nodes++ {
		restored := r.Restored(8, strings.Split("mnopqrstuvwx"[:nodes], ""))
		if slices.ContainsFunc(restored.Shards, func(s Seats) bool { return len(s.Holders) != min(nodes, Replicas) }) ||
			slices.ContainsFunc(restored.Members, func(m Member) bool { return restored.Held(m.ID) == 0 }) {
			t.Errorf("on %d nodes the shards are %+v", nodes, restored.Shards)
		}
		if nodes >= len(r.Members) {
			wantNoneCrowded(t, restored, founders(restored, 0.7, 0.7))
		}
	}
}
