package refclock

import (
	"slices"
	"testing"
	"time"
)

// misordered returns the longest time by which an event truly followed one that some reference puts after it.
// A state that began with it would be proven to overlap one that the other had ended.
func misordered(seen []sighting) (gap int64) {
	for i, later := range seen {
		for j := i - 1; j >= 0 && later.at-seen[j].at < 5*ms; j-- {
			earlier := &seen[j]
			for _, a := range earlier.Proper() {
				for _, b := range later.Proper() {
					if earlier.process != later.process && a.Ref == b.Ref && later.wall-b.Lo < earlier.wall-a.Hi {
						gap = max(gap, later.at-earlier.at)
					}
				}
			}
		}
	}
	return gap
}

// Trips between nodes take 0.6 ms and some jitter, so a pause of about twice that contradicts no probe.
// Each process is close to its node, which leaves its bounds no slack to hide an error in.
func TestNoPauseOfANodeMisordersEvents(t *testing.T) {
	t.Parallel()
	for name, arrange := range map[string]func(w *world, n *simNode, p *simProcess){
		"with its sender": func(_ *world, n *simNode, p *simProcess) { p.machine = n.machine },
		"alone":           func(*world, *simNode, *simProcess) {},
		"alone, with every sender connected to it": func(w *world, n *simNode, _ *simProcess) {
			for _, p := range w.processes {
				w.at(50*ms, func() { w.failOver(p, n) })
			}
		},
		"with its sender, and one node is far": func(w *world, n *simNode, p *simProcess) {
			p.machine = n.machine
			far := &w.nodes[w.IntN(3)].machine
			for _, other := range w.nodes {
				w.least[[2]*machine{far, &other.machine}], w.least[[2]*machine{&other.machine, far}] = ms, ms
			}
		},
		"with its sender, and answers are then slower by as much": func(w *world, n *simNode, p *simProcess) {
			p.machine = n.machine
			for _, other := range w.nodes {
				w.at(n.stopAt, func() { w.least[[2]*machine{&other.machine, &n.machine}] = n.stopOf })
			}
		},
		"alone, and its sender's frames are slow": func(w *world, n *simNode, p *simProcess) {
			w.least[[2]*machine{&p.machine, &n.machine}] = 2 * ms
		},
		"with its sender, twice": func(w *world, n *simNode, p *simProcess) {
			p.machine = n.machine
			w.at(300*ms, func() {
				n.lost, n.stopAt = n.stopOf, n.stopAt+150*ms
				p.machine = n.machine
			})
		},
		"with its sender and a second node, whose answers are on time": func(w *world, n *simNode, p *simProcess) {
			p.machine = n.machine
			second := w.nodes[(slices.Index(w.nodes, n)+1+w.IntN(2))%3]
			second.stopAt, second.stopOf = n.stopAt, n.stopOf
		},
		"with its sender, while frames are resent": func(w *world, n *simNode, p *simProcess) {
			p.machine, w.resendAfter = n.machine, 30*ms
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pauses := []int64{500 * us, ms, 1250 * us, 1500 * us, 2 * ms, 3 * ms, 20 * ms}
			for seed := range *seeds + 1 {
				w := newWorld(seed)
				jitter := []int64{200 * us, 1500 * us}[seed%2]
				w.ask = func() int64 { return 600*us + int64(w.ExpFloat64()*float64(jitter)) }
				w.answer = w.ask
				n := w.nodes[seed%3]
				n.stopAt, n.stopOf = 200*ms+w.Int64N(10*ms), pauses[seed%uint64(len(pauses))]
				arrange(w, n, w.processes[seed%3])
				w.run(600 * ms)
				if w.seen[len(w.seen)-1].at < 500*ms {
					t.Fatalf("seed %d: frames are still held", seed)
				}
				if gap := misordered(w.seen); gap > 0 {
					t.Errorf("seed %d: after a pause of %v, states that were %v apart are proven to overlap", seed, time.Duration(n.stopOf), time.Duration(gap))
				}
			}
		})
	}
}

// Two nodes and one sender share a host. The third node runs on.
func TestAFarNodeShowsThatTheNearOnesHavePaused(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ away, pause int64 }{{3, 12}, {8, 12}, {20, 6}, {20, 60}, {80, 100}} {
		for seed := range *seeds/4 + 2 {
			w := newWorld(seed)
			far, at := &w.nodes[2].machine, 400*ms+w.Int64N(100*ms)
			for _, n := range w.nodes[:2] {
				n.stopAt, n.stopOf = at, c.pause*ms
				w.least[[2]*machine{far, &n.machine}], w.least[[2]*machine{&n.machine, far}] = c.away*ms, c.away*ms
			}
			w.processes[0].machine = w.nodes[0].machine
			w.run(at + (200+c.pause+6*c.away)*ms)
			if !slices.ContainsFunc(after(w.seen, at+c.pause*ms), func(s sighting) bool { return s.process == w.processes[0] }) {
				t.Fatalf("%+v, seed %d: frames are still held", c, seed)
			}
			if gap := misordered(w.seen); gap > 0 {
				t.Errorf("%+v, seed %d: events %v apart are misordered", c, seed, time.Duration(gap))
			}
		}
	}
}
