package sdk

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// A process sends one window, waits for its acknowledgement, and sends the next at the following flush.
// Its neighbours' predicates wait for it, and their backlog is what keeps the acknowledgements slow.
func TestABusyProcessCatchesUpOnABusyCluster(t *testing.T) {
	bug := knownbug.Open(t, "backlog-feeds-itself")
	const delay, flush, outage = 200 * time.Millisecond, 40 * time.Millisecond, 30 * time.Second
	var w window
	var took time.Duration
	for behind := outage; behind > 0; took += delay + flush {
		behind += delay + flush - time.Duration(leastReach+w.extra)
		w.adapt(int64(delay), true)
		if took > 4*outage {
			bug.Shows("after %v it is still %v behind, however much the cluster could take", took, behind)
		}
	}
}
