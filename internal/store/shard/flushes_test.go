package shard

import (
	"maps"
	"testing"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestAFlushIsJudgedOnceItsSharesAreIn(t *testing.T) {
	t.Parallel()
	eager, patient := newMember(t), newMember(t)
	n := newNetwork(topology.Ring(6), 4, eager, patient)
	var b entry.Builder
	// Node 2 dies before flush 30, and node 1 takes over its towers.
	for flush := entry.Flush(1); flush <= 40; flush++ {
		shares := [][]tower{n.towers[:2], n.towers[2:4], n.towers[4:]}
		if flush >= 30 {
			shares = [][]tower{n.towers[:2], n.towers[2:]}
		}
		for node, towers := range shares {
			b.Start(entry.ID{Origin: uint64(node)})
			for i := range towers {
				b.Frame(new(n.frame(&towers[i])), 0, nil)
			}
			eager.take(b.Bytes())
			b.Flush(flush)
			patient.take(b.Bytes())
			if want := flush > 1 && node < len(shares)-1 || flush == 30; patient.Judging() != want {
				t.Fatalf("after node %d's share of flush %d, Judging is %v", node, flush, !want)
			}
			if !patient.Judging() && !maps.Equal(eager.violations(), patient.violations()) {
				t.Fatalf("after node %d's share of flush %d, there are %d violations, not %d", node, flush, len(patient.violations()), len(eager.violations()))
			}
			if flush%7 == 0 && node == 0 {
				patient.checkpoint()
				patient.restart()
			}
		}
		n.now += int64(round)
	}
	if len(patient.violations()) < 100 {
		t.Errorf("%d violations test too little", len(patient.violations()))
	}
}

func TestAMissingShareIsWaitedForUntilTheSecondTick(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(6), 4, m)
	var b entry.Builder
	share := func(node int, flush entry.Flush) {
		b.Start(entry.ID{Origin: uint64(node)})
		for i := range 3 {
			b.Frame(new(n.frame(&n.towers[3*node+i])), 0, nil)
		}
		b.Flush(flush)
		m.take(b.Bytes())
	}
	for flush := entry.Flush(1); flush < 10; flush++ {
		share(0, flush)
		share(1, flush)
		n.now += int64(round)
	}
	share(0, 10)
	for ticks, want := range []bool{true, false, false} {
		m.checkpoint()
		m.restart()
		b.Start(entry.ID{})
		b.Tick(n.limits)
		if m.take(b.Bytes()); m.Judging() != want {
			t.Errorf("after %d ticks, Judging is %v", ticks+1, !want)
		}
	}
}
