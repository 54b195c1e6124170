package placement

import (
	"fmt"
	"slices"
	"testing"
)

// family has shard 1 from shard 0 after verdict 100, and shard 2 from shard 1 after verdict 200.
func family() *Roster {
	return &Roster{Shards: []Seats{
		{Holders: []uint64{1, 2, 3}},
		{Holders: []uint64{3, 4, 5}, Split: &Split{Parent: 0}, After: 100},
		{Holders: []uint64{4, 5, 6}, Split: &Split{Parent: 1}, After: 200},
	}}
}

func TestPastTheGateEachPredicateIsReadFromOneShard(t *testing.T) {
	parting := Parting{Child: 1, Common: 40, Last: 50, Wide: []string{"wide"}}
	r := family().Regate(parting)
	if r.Regate(parting) != r || r.Shards[1].Gate() != 40 {
		t.Errorf("the child's seats are %+v, and change again", r.Shards[1])
	}
	plan := &Plan{Shards: 3, Splits: []*Split{{Parent: 0, Except: map[string]bool{"p1": true, "p2": true}}, {Parent: 1, Except: map[string]bool{"p2": true}}}}
	for _, c := range []struct {
		shard   int
		ordinal uint64
		owners  []int
	}{{0, 40, []int{0, 1, 2}}, {0, 41, []int{0}}, {0, 50, []int{0}}, {1, 41, []int{1, 2}}, {1, 100, []int{1, 2}}} {
		for owner := range r.Shards {
			pair := slices.Repeat([]string{fmt.Sprint("p", owner)}, 2)
			if shown := r.Shows(plan, c.shard, c.ordinal, "wide", pair); shown != (c.shard == 0) {
				t.Errorf("verdict %d of shard %d, on all of %v: shown is %v", c.ordinal, c.shard, pair, shown)
			}
			if shown := r.Shows(plan, c.shard, c.ordinal, "near", pair); shown != slices.Contains(c.owners, owner) {
				t.Errorf("verdict %d of shard %d, on a predicate of shard %d: shown is %v", c.ordinal, c.shard, owner, shown)
			}
		}
	}
}

func TestOnlyAParentThatHasRejudgedShowsLateVerdictsPastTheGate(t *testing.T) {
	plan, pair := &Plan{Shards: 3, Splits: []*Split{{Parent: 0, Share: 1}, {Parent: 1, Share: 1}}}, []string{"a", "b"}
	for _, rejudged := range []bool{false, true} {
		r := family().Regate(Parting{Child: 2, Common: 140, Last: 150, Rejudged: rejudged})
		if own, late := r.Shows(plan, 1, 145, "r", pair), r.Shows(plan, 1, 145, "r/via/a", pair); own || late != rejudged {
			t.Errorf("rejudged is %v, the pair's own verdict is shown: %v, and a late one: %v", rejudged, own, late)
		}
	}
}

func TestAChildThatStartsAfreshMovesFromItsParentsNodes(t *testing.T) {
	parting := Parting{Child: 1, Common: 120, Last: 120, Founders: []uint64{1, 2, 3}}
	r := family().Regate(parting)
	child := r.Shards[1]
	if r.Regate(parting) != r || child.Gate() != 120 || !slices.Equal(child.Coming, []uint64{4, 5}) || !slices.Equal(child.Leaving, []uint64{1, 2}) {
		t.Errorf("the child's seats are %+v", child)
	}
}
