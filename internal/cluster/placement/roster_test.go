package placement

import (
	"reflect"
	"slices"
	"testing"
)

func TestReplacedMemberKeepsItsReplicasUntilTheyHaveMoved(t *testing.T) {
	first := Found(7, []string{"a", "b", "c"}, 2)
	moving, err := first.Change("d", "b", nil)
	if err != nil {
		t.Fatal(err)
	}
	if moving.Moving() != 2 || moving.Held(moving.ID("b")) != 2 || moving.Held(moving.ID("d")) != 2 || first.ID("d") != 0 {
		t.Fatalf("got %+v from %+v", moving, first)
	}
	if again, err := moving.Change("d", "b", nil); again != moving || err != nil {
		t.Errorf("asking twice gave %+v, %v", again, err)
	}
	half := moving.Settle([]int{1})
	done := half.Settle([]int{0})
	if half.ID("b") == 0 || done.ID("b") != 0 || done.Version != 4 {
		t.Fatalf("got %+v, then %+v", half, done)
	}
	holders := done.Addresses(done.Shards[0].All())
	if slices.Sort(holders); !slices.Equal(holders, []string{"a", "c", "d"}) || !done.Shards[0].Moved {
		t.Errorf("shard 0 is on %v", holders)
	}
	if back, _ := done.Change("b", "", nil); back.ID("b") != 5 {
		t.Errorf("a member that came back has ID %d", back.ID("b"))
	}
	if stored, err := ParseRoster(done.Marshal()); err != nil || !reflect.DeepEqual(stored, done) {
		t.Errorf("read back %+v, %v", stored, err)
	}
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	roster := Found(7, []string{"a", "b", "c"}, 1)
	for _, change := range [][2]string{{"", "a"}, {"", "z"}, {"a", "a"}} {
		if next, err := roster.Change(change[0], change[1], nil); err == nil {
			t.Errorf("%q gave %+v", change, next)
		}
	}
}

func TestBusyShardsArePartedAndThenLeftAlone(t *testing.T) {
	roster := Found(7, []string{"a", "b", "c", "d", "e", "f"}, 4)
	if roster.Balance([]float64{10, 11, 12, 9}, nil) != roster {
		t.Error("an even load moved a shard")
	}
	// Shards 0 and 2 start on the same three nodes.
	load, swaps := []float64{100, 10, 100, 10}, 0
	for next := roster.Balance(load, nil); next != roster; next = roster.Balance(load, nil) {
		if swaps++; swaps > 3 || next.Balance(load, nil) != next {
			t.Fatalf("swap %d gave %+v", swaps, next)
		}
		roster = next.Settle([]int{0, 1, 2, 3})
	}
	if shared := Replicas - len(outside(roster.Shards[0].Holders, roster.Shards[2].Holders)); shared > 0 {
		t.Errorf("the busy shards share %d nodes", shared)
	}
	for _, member := range roster.Members {
		if roster.Held(member.ID) != 2 {
			t.Errorf("%s holds %d replicas", member.Address, roster.Held(member.ID))
		}
	}
}

func TestADrainGivesNothingToAMemberThatIsDownIfAnotherCanTakeIt(t *testing.T) {
	addresses := []string{"a", "b", "c", "d", "e", "f", "g"}
	for nodes := 4; nodes <= len(addresses); nodes++ {
		for shards := 1; shards <= 6; shards++ {
			first := Found(7, addresses[:nodes], shards)
			for pair := range nodes * nodes {
				drained, down := addresses[pair/nodes], first.ID(addresses[pair%nodes])
				next, err := first.Change("", drained, nil, down)
				if err != nil {
					t.Fatal(err)
				}
				for shard, seats := range next.Shards {
					if len(seats.Holders) != Replicas || nodes > 4 && slices.Contains(seats.Coming, down) {
						t.Errorf("of %d nodes %s is drained and %d is down, and shard %d of %d has %+v", nodes, drained, down, shard, shards, seats)
					}
				}
			}
		}
	}
}
