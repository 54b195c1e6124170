package refclock

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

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

func TestTheFirstMomentsOfANodesStoppedClockMisorderNoEvents(t *testing.T) {
	bug := knownbug.Open(t, "node-clock-stops")
	play := func(runsOn bool) []sighting {
		w := newWorld(0)
		n := w.nodes[1]
		n.stopAt, n.stopOf, n.runsOn = 100*ms, 10*ms+w.Int64N(30*ms), runsOn
		w.least[[2]*machine{&n.machine, &w.processes[1].machine}] = 15 * ms
		w.run(200 * ms)
		return w.seen
	}
	checkOrder(t, 0, play(false))
	passed := map[uint64]int64{}
	for _, s := range play(true) {
		for _, b := range s.Proper() {
			if early := passed[b.Ref] - (s.wall - b.Lo); early > 0 {
				bug.Shows("the event at %d is put %d ns before an earlier one", s.at, early)
			}
			passed[b.Ref] = max(passed[b.Ref], s.wall-b.Hi)
		}
	}
}
