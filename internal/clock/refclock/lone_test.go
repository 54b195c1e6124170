package refclock

import "testing"

// One sender's frames take longer than the pause, so none of them arrives before it can have left.
func TestALoneNodesPauseMisordersNoEvents(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		n := w.nodes[0]
		w.nodes[1].dead, w.nodes[2].dead = true, true
		w.at(15*ms, func() {
			for _, p := range w.processes {
				w.failOver(p, n)
			}
		})
		n.stopAt, n.stopOf = 300*ms, 5*ms+w.Int64N(15*ms)
		w.least[[2]*machine{&w.processes[1].machine, &n.machine}] = 25 * ms
		w.run(1000 * ms)
		checkOrder(t, seed, w.seen)
		checkOffsets(t, seed, w, after(w.seen, 400*ms))
	}
}
