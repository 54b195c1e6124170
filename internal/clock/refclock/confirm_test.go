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

// A probe that is answered just after a pause began shows a little of it, and the next one the rest. Neither
// that nor another pause is a clock that keeps losing, whose wide bounds would hide the process's skew.
func TestBoundsShowWhatAProcessLostWithItsNode(t *testing.T) {
	t.Parallel()
	for name, earlier := range map[string][]int64{"once": nil, "twice": {50 * ms}, "after short pauses": {ms, ms}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range 4 * *seeds {
				w := newWorld(seed)
				n, p := w.nodes[0], w.processes[0]
				p.machine = n.machine
				// An answer that is delayed by more than a pause hides it.
				w.answer = func() int64 { return 10 * us }
				for _, length := range append(earlier, 40*ms+w.Int64N(100*ms)) {
					w.run(n.stopAt + n.stopOf + 100*ms)
					if length > ms {
						w.ask = func() int64 { return 100*us + w.Int64N(2)*8*ms }
					}
					n.lost, n.stopAt, n.stopOf = n.lost+n.stopOf, w.now+30*ms+w.Int64N(20*ms), length
					p.machine = n.machine
				}
				// The first frames are as wide as the pause, and wait for later ones.
				later := n.stopAt + n.stopOf + 100*ms
				w.run(later + 100*ms)
				checkOrder(t, seed, w.seen)
				for _, s := range after(w.seen, later) {
					if hi := s.Bounds[0].Hi - s.Wall; s.process == p && hi > -10*ms {
						t.Fatalf("seed %d: after losing %d ms, a clock may be %d ms ahead", seed, (n.lost+n.stopOf)/ms, hi/ms)
					}
				}
			}
		})
	}
}

// Each reference's answers are read by a goroutine of their own.
func TestBatchesWaitAfterAPauseInWhateverOrderItsAnswersAreRead(t *testing.T) {
	t.Parallel()
	for _, gap := range []int64{us, -us} {
		w := newWorld(1)
		w.ask = func() int64 { return us }
		w.run(200 * ms)
		n := w.nodes[0]
		for i, other := range w.nodes[1:] {
			a, answered := other.answer(), w.reads(other)+2*ms
			n.heard(n.peers[1+i], Elsewhere, &a, exchange{w.reads(n), answered, answered, w.reads(n) + 10*us + int64(i)*gap})
		}
		if n.View().Suits(Elsewhere, n.read(w.now)+ms) {
			t.Errorf("with answers %d ns apart, a batch does not wait for a probe that left after the pause", gap)
		}
	}
}

func TestTwoPausesOfUnderEpsilonLeaveBoundsNarrow(t *testing.T) {
	t.Parallel()
	w := newWorld(1)
	quick := func() int64 { return 10 * us }
	w.up, w.down, w.ask, w.answer = quick, quick, quick, quick
	n, p := w.nodes[0], w.processes[0]
	for _, at := range []int64{200 * ms, 350 * ms} {
		n.lost, n.stopAt, n.stopOf = n.stopOf, at, 4*ms
		p.machine = n.machine
		w.run(at + 100*ms)
	}
	checkOrder(t, 1, w.seen)
	for _, s := range after(w.seen, 400*ms) {
		if width := s.Bounds[0].Width(); width > ms {
			t.Fatalf("at %d ms a bound is %d ms wide", s.at/ms, width/ms)
		}
	}
}

// The cluster's time is the median of three clocks, so the node's own and one stale guess outvote a fresh one.
func TestAfterAPauseBatchesWaitForEveryLiveReference(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		w := newWorld(seed)
		n, p := w.nodes[0], w.processes[0]
		n.stopAt, n.stopOf = 200*ms+w.Int64N(10*ms), 50*ms
		p.machine = n.machine
		w.at(n.stopAt+n.stopOf, func() { w.least[[2]*machine{&n.machine, &w.nodes[2].machine}] = 60 * ms })
		w.run(600 * ms)
		checkLabels(t, w, after(w.seen, n.stopAt+n.stopOf))
	}
}

// A request whose ticket names no current reference is not measured, and is judged on the declared epsilon.
func TestATicketThatIsGivenJustAfterAPauseCanBeUsed(t *testing.T) {
	t.Parallel()
	w := newWorld(1)
	n := w.nodes[0]
	n.stopAt, n.stopOf = 200*ms, 50*ms
	w.at(250*ms-1, func() { w.least[[2]*machine{&n.machine, &w.nodes[2].machine}] = 5 * ms })
	var tickets [][]byte
	for at := 250 * ms; at < 300*ms; at += 10 * us {
		w.run(at)
		if v := n.View(); v.awake(n.read(at)) {
			tickets = append(tickets, new(Request).Ticket(v, n.read(at)))
		}
	}
	if len(tickets) == 0 {
		t.Fatal("the node never woke")
	}
	for i, ticket := range tickets {
		if v := n.View(); !NewRequest(ticket, 1, 2, v.Drift()).Arrive(v, n.read(w.now)) {
			t.Fatalf("ticket %d measures nothing", i)
		}
	}
}
