package refclock

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// The far sender's trip slows by just the pause's length. The near one shows the pause 6 ms after that frame arrives.
func TestALoneNodesPauseThatShowsLaterCountsForAFrameThatSeemedOnTime(t *testing.T) {
	bug, sender := knownbug.Open(t, "lone-node-pause"), pausingNode()
	near, far := sender(second), sender(second)
	near(1500*ms, ms)
	far(1500*ms, 100*ms)
	partner := sender(3 * second)
	partner(3500*ms, ms)
	later := partner(4515*ms, ms)
	earlier := far(4500*ms, 160*ms)
	near(4665*ms, ms)
	if earlier.Lo > later.Hi {
		bug.Shows("an event is put %d ms after one that followed it", (earlier.Lo-later.Hi)/ms)
	}
}

// Two nodes and one sender share a host. The third node runs on.
func TestAFarNodeShowsThatTheNearOnesHavePaused(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "two-nodes-pause")
	misorderedIf := func(away int64) time.Duration {
		w := newWorld(1)
		far := &w.nodes[2].machine
		for _, n := range w.nodes[:2] {
			n.stopAt, n.stopOf = 200*ms, 12*ms
			w.least[[2]*machine{far, &n.machine}], w.least[[2]*machine{&n.machine, far}] = away, away
		}
		w.processes[0].machine = w.nodes[0].machine
		w.run(600 * ms)
		return time.Duration(misordered(w.seen))
	}
	if gap := misorderedIf(3 * ms); gap > 0 {
		t.Fatalf("even with a near third node, events %v apart are misordered", gap)
	}
	if gap := misorderedIf(8 * ms); gap > 0 {
		bug.Shows("events %v apart are misordered", gap)
	}
}
