package refclock

import "testing"

// loneWorld has all processes send to the only node that lives.
func loneWorld(seed uint64) (*world, *simNode) {
	w := newWorld(seed)
	n := w.nodes[0]
	w.nodes[1].dead, w.nodes[2].dead = true, true
	w.at(15*ms, func() {
		for _, p := range w.processes {
			w.failOver(p, n)
		}
	})
	return w, n
}

// Each frame of a fast steady clock comes sooner than the last.
func TestBoundsAtALoneNodeDoNotKeepWidening(t *testing.T) {
	w, _ := loneWorld(1)
	w.processes[0].rate = fastRate
	w.run(10 * second)
	var widest [5]int64
	for _, s := range after(w.seen, 100*ms) {
		i := s.at / (2 * second)
		widest[i] = max(widest[i], s.Proper()[0].Width()/ms)
	}
	if t.Log("the widest bounds in each 2 s, in ms:", widest); widest[4] > widest[0]*3/2 {
		t.Error("bounds keep widening")
	}
}

// One sender's frames take longer than the pause, so none of them arrives before it can have left.
func TestALoneNodesPauseMisordersNoEvents(t *testing.T) {
	for seed := range *seeds {
		w, n := loneWorld(seed)
		n.stopAt, n.stopOf = 300*ms, 5*ms+w.Int64N(15*ms)
		w.least[[2]*machine{&w.processes[1].machine, &n.machine}] = 25 * ms
		w.run(1000 * ms)
		checkOrder(t, seed, w.seen)
		checkOffsets(t, seed, w, after(w.seen, 400*ms))
	}
}
