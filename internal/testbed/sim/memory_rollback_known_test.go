package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/store/replica"
)

// The snapshot is the leader of a second world, which has the same seed and was stopped earlier.
func TestALeaderThatIsRolledBackWithItsMemoryAcknowledgesNothingAlone(t *testing.T) {
	bug := knownbug.Open(t, "memory-rollback-unseen")
	appliedBy := func(forgets bool) (replicas int) {
		idle := func() *World {
			w := NewWorld(0, NewLedger, tracer())
			ledger := w.workload.(*Ledger)
			ledger.rate, ledger.onApply = 0, func(_ uint64, data []byte) {
				if string(data) == "after" {
					replicas++
				}
			}
			w.startAll()
			w.Await("a new group", time.Second, w.AllReady)
			w.Run(time.Second)
			return w
		}
		w, snapshot := idle(), idle().Leader()
		if forgets {
			if err := w.Leader().Propose([]byte("before")); err != nil {
				t.Fatal(err)
			}
		}
		w.Run(time.Second)
		w.Leader().halt("is rolled back")
		w.Nodes[snapshot.ID-1], snapshot.world = snapshot, w
		snapshot.tick(snapshot.core, replica.TickEvery)
		_ = snapshot.Propose([]byte("after")) // To refuse it would be right.
		w.Run(3 * time.Second)
		return replicas
	}
	if replicas := appliedBy(false); replicas != 3 {
		t.Fatalf("with nothing forgotten, %d replicas apply the next entry", replicas)
	}
	if appliedBy(true) == 1 {
		bug.Shows("it has acknowledged an entry that no other replica has")
	}
}
