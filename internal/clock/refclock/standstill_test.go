package refclock

import "testing"

// The node knows the cluster's time as of its last probe, and the frames are older than that.
func TestANodeThatRunsOnWithAStoppedClockMisplacesNoFrame(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		stopped := w.nodes[seed%2*2]
		stopped.stopAt, stopped.stopOf, stopped.runsOn = 200*ms, 2000*ms, true
		w.resendAfter = 15 * ms
		w.run(3000 * ms)
		checkOrder(t, seed, after(w.seen, 240*ms))
		checkLabels(t, w, after(w.seen, 240*ms))
	}
}
