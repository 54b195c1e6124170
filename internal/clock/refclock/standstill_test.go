package refclock

import (
	"slices"
	"testing"
)

// The node knows the cluster's time as of its last probe, and the frames are older than that.
func TestANodeThatRunsOnWithAStoppedClockMisplacesNoFrame(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		stopped := w.nodes[seed%2*2]
		stopped.stopAt, stopped.stopOf, stopped.runsOn = 200*ms, 2000*ms, true
		w.resendAfter = 15 * ms
		w.run(3000 * ms)
		checkOrder(t, seed, w.seen)
		checkLabels(t, w, after(w.seen, 240*ms))
	}
}

// The last of the loss is too small for some probes to show, and the sender's frames are too slow to.
func TestTheLastMomentsOfANodesSlowClockMisorderNoEvents(t *testing.T) {
	for seed := range max(*seeds, 30) {
		w := newWorld(seed)
		n := w.nodes[seed%3]
		n.stopAt, n.stopOf, n.runsOn, n.crawl = 100*ms, 3*ms+w.Int64N(140*ms), true, 0.9
		for _, a := range w.nodes {
			for _, b := range w.nodes {
				w.least[[2]*machine{&a.machine, &b.machine}] = 300 * us
			}
		}
		w.least[[2]*machine{&w.processes[seed%3].machine, &n.machine}] = 15 * ms
		w.run(500 * ms)
		checkOrder(t, seed, w.seen)
	}
}

// Slow replies leave a sender's floors so much slack that none of them contradicts the stopped clock.
func TestTheFirstMomentsOfANodesStoppedClockMisorderNoEvents(t *testing.T) {
	for seed := range *seeds {
		for _, fault := range []machine{{}, {runsOn: true}, {runsOn: true, crawl: 0.5}} {
			w := newWorld(seed)
			n := w.nodes[1]
			n.stopAt, n.stopOf, n.runsOn, n.crawl = 100*ms, 10*ms+w.Int64N(30*ms), fault.runsOn, fault.crawl
			w.least[[2]*machine{&n.machine, &w.processes[1].machine}] = 15 * ms
			w.run(200 * ms)
			checkOrder(t, seed, w.seen)
			measured := func(s sighting) bool { return s.process.node == n && s.N > 0 }
			if !slices.ContainsFunc(after(w.seen, 150*ms), measured) {
				t.Errorf("seed %d: the node measures nothing after the stop", seed)
			}
		}
	}
}
