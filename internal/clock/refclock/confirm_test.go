package refclock

import "testing"

// Two VMs on one host share no address and no kernel, and are still paused together.
func TestProcessFrozenWithItsNodeThoughItSeemsElsewhere(t *testing.T) {
	for seed := range 2 * *seeds {
		w := newWorld(seed)
		n, p := w.nodes[0], w.processes[0]
		n.stopAt, n.stopOf = 200*ms+w.Int64N(10*ms), 10*ms+w.Int64N(400*ms)
		p.machine, p.distance = n.machine, Elsewhere
		w.run(1000 * ms)
		checkOrder(t, seed, w.seen)
	}
}
