package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

// withLeadersSnapshot returns an idle group, and what puts its leader back as it is now, with no restart.
// The snapshot is the leader of a second world, which has the same seed and runs no further.
func withLeadersSnapshot(seed uint64) (p play, rollBack func() *Node) {
	idle := func() *World {
		w := NewWorld(seed, NewLedger, tracer())
		w.workload.(*Ledger).rate = 0
		w.startAll()
		w.Await("a new group", time.Second, w.AllReady)
		w.Run(time.Second)
		return w
	}
	w, snapshot := idle(), idle().Leader()
	a := w.Leader()
	return play{w, a, w.Node(a.ID%3 + 1), w.Node((a.ID+1)%3 + 1)}, func() *Node {
		a.halt("is rolled back")
		w.Run(2 * ms) // Its connections do not survive, so nothing that was under way reaches it.
		w.Nodes[a.ID-1], snapshot.world, snapshot.watch.ticket = snapshot, w, 0
		snapshot.Machine.(*ledgerMachine).ledger = w.workload.(*Ledger)
		snapshot.tick(snapshot.core, replica.TickEvery)
		return snapshot
	}
}

// propose has the node take so many entries, which are unlike those of any other name.
func (p play) propose(n *Node, name string, count int) {
	for i := range count {
		if err := n.Propose(fmt.Append(nil, name, i)); err != nil {
			p.Failf("node %d refuses an entry: %v", n.ID, err)
		}
	}
}

// The ledger fails the world if two members apply different entries, or one passes a barrier too early.
func TestALeaderThatIsRolledBackWithItsMemoryAcknowledgesNothingAlone(t *testing.T) {
	t.Parallel()
	for seed := range howMany(60) {
		p, rollBack := withLeadersSnapshot(seed)
		p.propose(p.a, "before", 1+p.Rand.IntN(4))
		p.Run(100 * ms)
		if seed%2 == 1 {
			p.a.Freeze(true)
			p.commits(p.b, 3*time.Second)
		}
		// Its first new entries may be lost on the way, so that a later append overlaps nothing.
		p.a = rollBack()
		p.Isolate(p.a.ID, seed%3 > 0)
		p.propose(p.a, "lost", p.Rand.IntN(6))
		p.Run(p.Between(0, 30*ms))
		p.Isolate(p.a.ID, false)
		_ = p.a.Propose([]byte("after")) // To refuse it would be right.
		p.Run(time.Second)
		p.resume()
		if err := p.Settle(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAnIdleLeaderThatIsRolledBackWithItsMemoryOnlyRejoins(t *testing.T) {
	t.Parallel()
	p, rollBack := withLeadersSnapshot(0)
	p.propose(p.a, "before", 1)
	p.Run(100 * ms)
	p.a = rollBack()
	p.Run(time.Second)
	if s := p.a.Status(); p.Err() != nil || s.Applied < p.history.applied || s.Repairs > 0 {
		t.Errorf("it stands at %+v: %v", s, p.Err())
	}
}

// The leader and a follower that has missed everything cannot know. The other follower has the only copy.
func TestWhatARolledBackLeaderHasSavedTwiceIsKeptApart(t *testing.T) {
	t.Parallel()
	p, rollBack := withLeadersSnapshot(0)
	p.history.forced = true
	p.Isolate(p.c.ID, true)
	p.propose(p.a, "before", 2)
	p.Run(30 * ms)
	p.Isolate(p.c.ID, false)
	p.Isolate(p.b.ID, true)
	p.a = rollBack()
	p.propose(p.a, "after", 5)
	p.commits(p.a, time.Second)
	p.Isolate(p.b.ID, false)
	p.staysApart(p.b)
	if p.commits(p.c, time.Second); p.Err() != nil {
		t.Fatal(p.Err())
	}
	for _, entry := range []string{"before0", "before1"} {
		if len(filesWith(p.b, "data/", entry)) == 0 {
			t.Errorf("the only copy of %s is gone", entry)
		}
	}
}

// To the leader and the follower that it can reach, this looks like the rollback above.
func TestALeaderThatIsOnlyPausedGoesOnWithOneFollower(t *testing.T) {
	t.Parallel()
	p, _ := withLeadersSnapshot(0)
	p.Isolate(p.c.ID, true)
	p.a.Freeze(true)
	p.Run(30 * ms)
	p.Isolate(p.c.ID, false)
	p.Isolate(p.b.ID, true)
	p.a.Freeze(false)
	p.propose(p.a, "after", 5)
	p.commits(p.a, time.Second)
	p.Isolate(p.b.ID, false)
	p.commits(p.b, 3*time.Second)
	if err := p.Err(); err != nil {
		t.Fatal(err)
	}
}
