package sdk

import (
	"testing"
	"time"
)

// A process sends one window, waits for its acknowledgement, and sends the next at the following flush.
// The acknowledgements are slow for a disk, a network or its neighbours' backlog, but none of its own frames has to wait.
func TestABusyProcessCatchesUpOnABusyCluster(t *testing.T) {
	const flush, outage, allowed = 40 * time.Millisecond, 30 * time.Second, 10 * time.Second
	for _, delay := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond} {
		var w window
		var took time.Duration
		for behind := outage; behind > 0; took += delay + flush {
			behind += delay + flush - time.Duration(leastReach+w.extra)
			w.adapt(trip{delay: int64(delay)}, true)
			if took > allowed {
				t.Fatalf("with a delay of %v, it is still %v behind after %v, however much the cluster could take", delay, behind, took)
			}
		}
	}
}

// Were the window to grow with the wait for its turn, it would fill the node's queue, and be refused.
func TestTheWindowOfAProcessThatIsLevelShrinksHoweverLongItWaits(t *testing.T) {
	w := window{extra: int64(2 * time.Second)}
	for range 20 {
		w.adapt(trip{delay: 2 * (leastReach + w.extra), queued: true}, true)
	}
	if w.extra > 0 {
		t.Errorf("the window reaches %v", time.Duration(leastReach+w.extra))
	}
}
