package placement

import (
	"slices"
	"testing"
)

func TestASplitGivesNothingToAMemberThatIsDown(t *testing.T) {
	for _, added := range []string{"d", "d,e", "d,e,f", "d,e,f,g,h,i"} {
		grown, err := Found(7, []string{"a", "b", "c"}, 1).Change(added, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		young := grown.Divide(&Split{})
		for _, down := range young.Members {
			born := young.Bear(0, nil, down.ID)
			for shard, seats := range born.Shards {
				if len(seats.Holders) != Replicas || slices.Contains(seats.Coming, down.ID) {
					t.Errorf("%s were added and %s is down, and shard %d has %+v", added, down.Address, shard, seats)
				}
			}
			if len(born.Members) > 4 && born.Moving() == 0 {
				t.Errorf("%s were added and %s is down, and the others get nothing", added, down.Address)
			}
		}
	}
}

func TestASplitStillTakesReplicasFromAMemberThatIsDown(t *testing.T) {
	grown, err := Found(7, []string{"a", "b", "c"}, 1).Change("d,e,f", "", nil)
	if err != nil {
		t.Fatal(err)
	}
	young := grown.Divide(&Split{})
	born := young.Bear(0, nil, young.Members[2].ID)
	for _, m := range born.Members {
		if !slices.ContainsFunc(born.Shards, func(s Seats) bool { return slices.Contains(s.Holders, m.ID) }) {
			t.Errorf("%s gets nothing: %+v", m.Address, born.Shards)
		}
	}
}
