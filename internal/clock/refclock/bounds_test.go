package refclock

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

var seeds = flag.Uint64("seeds", 6, "simulated runs of each fault")

// checkOrder fails if the bounds of two events put them in the wrong order.
// Every proof and every refutation rests on that never happening.
func checkOrder(t *testing.T, seed uint64, seen []sighting) {
	t.Helper()
	passed := map[uint64]int64{}
	for _, s := range seen {
		for _, b := range s.Proper() {
			if latest := s.wall - b.Lo; latest < passed[b.Ref] {
				t.Fatalf("seed %d: the event at %v is put %v before an earlier one", seed, time.Duration(s.at), time.Duration(passed[b.Ref]-latest))
			}
			passed[b.Ref] = max(passed[b.Ref], s.wall-b.Hi)
		}
	}
}

// checkOffsets fails if a bound excludes the true offset, or an event has none.
func checkOffsets(t *testing.T, seed uint64, w *world, seen []sighting) {
	t.Helper()
	if len(seen) == 0 {
		t.Fatalf("seed %d: no event was measured", seed)
	}
	for _, s := range seen {
		if s.N == 0 {
			t.Fatalf("seed %d: the event at %v has no bounds", seed, time.Duration(s.at))
		}
		for _, b := range s.Proper() {
			n := w.nodes[slices.IndexFunc(w.nodes, func(n *simNode) bool { return n.ref == b.Ref })]
			if offset := s.wall - n.source.monotonic(n.read(s.at)); offset < b.Lo || offset > b.Hi {
				t.Fatalf("seed %d: at %v the offset is %d, outside %+v", seed, time.Duration(s.at), offset, b)
			}
		}
	}
}

func after(seen []sighting, at int64) []sighting {
	return seen[slices.IndexFunc(seen, func(s sighting) bool { return s.at >= at }):]
}

func medianWidth(seen []sighting) int64 {
	var widths []int64
	for _, s := range seen {
		widths = append(widths, s.Bounds[0].Width())
	}
	slices.Sort(widths)
	return widths[len(widths)/2]
}

func TestBoundsHoldTheTrueOffset(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"no fault":       func(*world) {},
		"slow process":   func(w *world) { w.processes[0].rate = w.Float64() },
		"frozen process": func(w *world) { w.processes[0].stopAt, w.processes[0].stopOf = 100*ms, w.Int64N(500*ms) },
		"slow way up":    func(w *world) { w.up = func() int64 { return 50*ms + w.loopback() } },
		"slow way down":  func(w *world) { w.down = func() int64 { return 5*ms + w.loopback() } },
		"resent late":    func(w *world) { w.resendAfter = 500 * ms },
		"dead node": func(w *world) {
			w.at(200*ms, func() { w.nodes[0].dead = true })
			w.at(220*ms+w.Int64N(400*ms), func() { w.failOver(w.processes[0], w.nodes[1]) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range *seeds {
				w := newWorld(seed)
				fault(w)
				w.run(1000 * ms)
				checkOffsets(t, seed, w, w.seen)
			}
		})
	}
}

func TestBoundsAreTightAndCentred(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		w.run(1000 * ms)
		seen, first := after(w.seen, 100*ms), w.nodes[0]
		if width := medianWidth(seen); width > 90*us {
			t.Errorf("seed %d: the median width is %v", seed, time.Duration(width))
		}
		for _, s := range seen {
			miss := s.Bounds[0].Mid() - (s.wall - first.source.monotonic(first.read(s.at)))
			if s.N != 3 || s.Bounds[0].Ref != first.ref || max(miss, -miss) > 150*us {
				t.Fatalf("seed %d: the middle of %+v is off by %v", seed, s.Measurement, time.Duration(miss))
			}
		}
	}
}

// Field report 8, and its converse: delay neither looks like skew nor hides it.
func TestSlowWayUpKeepsTheOtherEndTight(t *testing.T) {
	w := newWorld(1)
	w.at(200*ms, func() { w.up = func() int64 { return 50 * ms } })
	w.run(600 * ms)
	for _, s := range after(w.seen, 400*ms) {
		offset := s.wall - w.nodes[0].source.monotonic(w.nodes[0].read(s.at))
		if b := s.Bounds[0]; b.Lo > offset-49*ms || b.Hi < offset || b.Hi > offset+ms {
			t.Fatalf("an offset of %d was measured as %+v", offset, b)
		}
	}
}

func TestLateFramesStayTight(t *testing.T) {
	w := newWorld(1)
	w.resendAfter = 2000 * ms
	w.run(3000 * ms)
	if width := medianWidth(w.seen); width > 120*us {
		t.Errorf("the median width is %v", time.Duration(width))
	}
}

// checkCarried fails unless the events were given the offset that their process has at the end.
func checkCarried(t *testing.T, seed uint64, w *world, seen []sighting) {
	t.Helper()
	for _, s := range seen {
		n := s.process.node
		offset := s.process.epoch + s.process.read(w.now) - w.reads(n) - n.View().wall
		if b := s.Bounds[0]; !s.Carried() || b.Lo-s.Wall > offset+100*us || b.Hi-s.Wall < offset-100*us || b.Width() > 9*ms {
			t.Fatalf("seed %d: the event at %v has %+v, and the offset is %d", seed, time.Duration(s.at), s.Measurement, offset)
		}
	}
}

func TestFramesFromBeforeAnyAnswerGetTheNextMeasurement(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		w.cutOff(0, 500*ms)
		p := w.processes[0]
		p.rate, p.stopAt, p.stopOf = 1, 100*ms, 40*ms
		// The frames wait for a probe.
		w.run(510*ms + int64(probeEvery))
		seen := slices.DeleteFunc(w.seen, func(s sighting) bool { return s.at > 450*ms })
		checkOffsets(t, seed, w, seen)
		checkCarried(t, seed, w, seen)
	}
}

func TestFramesFromALongCutGetTheNextMeasurement(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		for i, p := range w.processes {
			p.rate = 1 + (p.rate-1)/10
			w.nodes[i].SetLimits(5*time.Millisecond, 0.01)
		}
		w.cutOff(100*ms, 2100*ms)
		w.run(2110*ms + int64(probeEvery))
		seen := slices.DeleteFunc(w.seen, func(s sighting) bool { return s.at < 200*ms || s.at > 2000*ms })
		checkOffsets(t, seed, w, seen)
		checkCarried(t, seed, w, seen)
	}
}

// backlogRig measures frames that have no floors, on a path whose client is offset ahead of its node.
type backlogRig struct {
	*world
	gauge  Gauge
	path   Path
	offset int64
}

func newBacklogRig() *backlogRig {
	r := &backlogRig{world: newWorld(1)}
	r.run(500 * ms)
	return r
}

// cut returns the evidence of a frame that ends now.
func (r *backlogRig) cut() *Evidence { return &Evidence{First: r.nodes[0].read(r.now) + r.offset} }

// send lets 100 ms pass, and returns the range that is carried back to a frame whose batch takes so long.
func (r *backlogRig) send(e *Evidence, up int64) event.Range {
	r.run(r.now + 100*ms)
	n := r.nodes[0]
	arrived := n.read(r.now)
	r.path.Note(n.View(), arrived-up+r.offset, -r.offset-ms, arrived)
	return r.gauge.Measure(n.View(), e, &r.path).Bounds[0].Range
}

func TestABacklogGetsTheQuickestTripSinceItsFramesWereCut(t *testing.T) {
	r := newBacklogRig()
	old := r.cut()
	r.send(old, 9*ms)
	quick := r.send(old, ms)
	if got := r.send(old, 9*ms); got.Width() > quick.Width()+100*us {
		t.Errorf("after %+v, a slow batch gave %+v", quick, got)
	}
	// The clock may have stood still since the quick trip.
	if got := r.send(r.cut(), 9*ms); got.Lo > quick.Lo-7*ms {
		t.Errorf("a frame that was cut after %+v got %+v", quick, got)
	}
}

func TestATripThatAMovedClockContradictsIsNotCarriedBack(t *testing.T) {
	for _, move := range []int64{-20 * ms, 20 * ms} {
		r := newBacklogRig()
		old := r.cut()
		quick := r.send(old, ms)
		r.offset += move
		if got, want := r.send(old, 9*ms), quick.Mid()+move; got.Lo > want || got.Hi < want {
			t.Errorf("after %+v and a move of %d, a frame got %+v", quick, move, got)
		}
	}
}

func TestOneHeldUpBatchDoesNotWidenWaitingFrames(t *testing.T) {
	w := newWorld(1)
	w.resendAfter, w.up = 2000*ms, func() int64 { return 10*us + w.Int64N(2)*2*ms }
	w.run(3000 * ms)
	wide := slices.DeleteFunc(slices.Clone(w.seen), func(s sighting) bool { return s.Bounds[0].Width() < ms })
	if checkOffsets(t, 1, w, w.seen); len(wide) > len(w.seen)/50 {
		t.Errorf("%d of %d events have wide bounds", len(wide), len(w.seen))
	}
}

func TestDeadReferenceIsDropped(t *testing.T) {
	w := newWorld(1)
	w.at(200*ms, func() { w.nodes[0].dead = true })
	w.run(1000 * ms)
	if last := w.seen[len(w.seen)-1]; last.N != 2 || last.Bounds[0].Ref != w.nodes[1].ref {
		t.Errorf("the last measurement is %+v", last.Measurement)
	}
}

// A clock that breaks max_drift is caught once it has gained the width of its
// bounds. From then on they must hold without the limit.
func TestTooFastProcess(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		w.processes[0].rate = 1.0015 + 0.02*math.Pow(w.Float64(), 4)
		w.run(3000 * ms)
		checkOffsets(t, seed, w, after(w.seen, 500*ms))
	}
}

func TestNodeFrozenWithItsClocks(t *testing.T) {
	for seed := range 2 * *seeds {
		w := newWorld(seed)
		frozen := w.nodes[seed%3]
		frozen.stopAt, frozen.stopOf = 200*ms, 10*ms+w.Int64N(400*ms)
		before := frozen.ref
		w.run(3500 * ms)
		checkOrder(t, seed, w.seen)
		recovered := after(w.seen, 3200*ms)
		if checkOffsets(t, seed, w, recovered); frozen.ref == before || recovered[0].N != 3 || medianWidth(recovered) > 90*us {
			t.Fatalf("seed %d: after the freeze, a measurement is %+v", seed, recovered[0].Measurement)
		}
	}
}

// Field report 7, on a machine that holds both a node and a process.
func TestProcessFrozenWithItsNode(t *testing.T) {
	for seed := range 2 * *seeds {
		w := newWorld(seed)
		n, p := w.nodes[0], w.processes[0]
		n.stopAt, n.stopOf = 200*ms+w.Int64N(10*ms), 10*ms+w.Int64N(400*ms)
		p.machine, p.distance = n.machine, Distance(seed%2)
		w.run(1000 * ms)
		checkOrder(t, seed, w.seen)
		for _, s := range after(w.seen, 100*ms) {
			shared := func(b event.Bound) bool { return b.Ref == w.nodes[1].ref || b.Ref == w.nodes[2].ref }
			if s.process == p && !slices.ContainsFunc(s.Bounds[:], shared) {
				t.Fatalf("seed %d: the event at %v cannot be compared with other machines'", seed, time.Duration(s.at))
			}
		}
	}
}

// The second node wakes on the same stale clock, so its answers confirm nothing.
func TestProcessFrozenWithTwoNodes(t *testing.T) {
	for seed := range 2 * *seeds {
		w := newWorld(seed)
		n, p := w.nodes[0], w.processes[0]
		n.stopAt, n.stopOf = 200*ms+w.Int64N(10*ms), 10*ms+w.Int64N(400*ms)
		w.nodes[1].machine, w.nodes[1].host = n.machine, n
		p.machine, p.distance = n.machine, SameBoot
		w.run(1000 * ms)
		checkOrder(t, seed, w.seen)
	}
}

func TestANodeIsNotInformedUntilASecondReferenceAnswers(t *testing.T) {
	w := newWorld(1)
	n := w.nodes[0]
	n.update(func() { n.startedAt = math.MaxInt64 / 2 })
	if n.View().Informed() {
		t.Error("it is informed by its own clock alone")
	}
	w.nodes[2].dead = true
	if w.run(20 * ms); !n.View().Informed() {
		t.Error("it waits for a dead reference")
	}
}

func TestOneWrongWallClockDoesNotMatter(t *testing.T) {
	for wrong := range 3 {
		w := newWorld(1)
		w.nodes[wrong].epoch += int64(8 * time.Hour)
		w.at(500*ms, func() { w.nodes[(wrong+1)%3].dead = true })
		w.run(1000 * ms)
		seen := after(w.seen, 100*ms)
		origin := func(s sighting) int64 { return s.wall - s.Bounds[0].Mid() + s.Wall - s.at }
		for _, s := range seen {
			// The simulated nodes take their wall clocks from the real one, a moment apart.
			if miss := origin(s) - origin(seen[0]); max(miss, -miss) > 300*us || origin(s)-w.nodes[0].source.base > int64(time.Hour) {
				t.Fatalf("with node %d wrong, the label at %v is off by %v", wrong, time.Duration(s.at), time.Duration(miss))
			}
		}
	}
}

func TestOneWrongWallClockDoesNotMatterBeforeAllAreHeard(t *testing.T) {
	for wrong := range 3 {
		w := newWorld(1)
		w.nodes[wrong].epoch += int64(8 * time.Hour)
		w.nodes[(wrong+1)%3].dead = true
		w.run(500 * ms)
		for _, s := range w.seen {
			if shift := s.Bounds[0].Mid() - s.Wall; s.N > 0 && max(shift, -shift) > int64(time.Second) {
				t.Fatalf("with node %d wrong, the label at %v is off by %v", wrong, time.Duration(s.at), time.Duration(shift))
			}
		}
		if len(w.seen) == 0 {
			t.Fatal("nothing was measured")
		}
	}
}

// checkLabels fails if an event's range in the cluster's wall time misses the truth by over half of epsilon.
func checkLabels(t *testing.T, w *world, seen []sighting) {
	t.Helper()
	n := w.nodes[1]
	for _, s := range seen {
		offset := s.wall - n.source.monotonic(n.read(s.at)) - n.epoch + s.Wall
		if miss := max(s.Bounds[0].Lo-offset, offset-s.Bounds[0].Hi); miss > 2500*us {
			t.Fatalf("the event at %v is placed %v away", time.Duration(s.at), time.Duration(miss))
		}
	}
}

// A starved node is slow in one direction only.
func TestLopsidedProbesDoNotMoveTheWallTime(t *testing.T) {
	for name, spell := range map[string]struct{ from, to int64 }{"at the start": {0, 3000 * ms}, "later": {1000 * ms, 20_000 * ms}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(1)
			w.nodes[0].epoch += ms
			w.nodes[2].epoch -= ms
			w.at(spell.from-1, func() { w.answer = func() int64 { return 100 * ms } })
			w.at(spell.to, func() { w.answer = w.loopback })
			w.run(spell.to + 500*ms)
			checkLabels(t, w, after(w.seen, 200*ms))
		})
	}
}

func TestARestartedNodeKeepsItsWrongWallClockThroughLopsidedProbes(t *testing.T) {
	w := newWorld(1)
	w.nodes[0].epoch += int64(8 * time.Hour)
	w.at(500*ms, func() {
		w.answer = func() int64 { return 100 * ms }
		w.nodes[0].ref = newRef()
	})
	w.run(1000 * ms)
	if off := w.nodes[1].Peers()[0].WallOffset - 8*time.Hour; off.Abs() > time.Millisecond {
		t.Errorf("its wall clock seems to have moved by %v", off)
	}
}

func TestFarNodesComeToOutvoteASlightlyWrongWallClock(t *testing.T) {
	w := newWorld(1)
	w.ask = func() int64 { return 30 * ms }
	w.answer = w.ask
	w.nodes[0].epoch += 20 * ms
	w.run(10_000 * ms)
	checkLabels(t, w, after(w.seen, 8000*ms))
}

func TestAbsurdEvidenceGivesNoBounds(t *testing.T) {
	c := New(Config{})
	floors := new(Floors).Heard(c.View().AppendReadings(nil, 1, 1), 0, 1, c.View().Drift())
	e := floors.Begin(Glance{2, math.MaxInt64, 5}, 0)
	var path Path
	path.Note(c.View(), 10, 890, 1000)
	if m := new(Gauge).Measure(c.View(), &e, &path); m.N != 0 {
		t.Errorf("measured %+v", m)
	}
}

// A first probe that waited out a stall has its middle far from the truth.
func TestAWrongNodeDoesNotTakeTheWallTimeFromAStalledProbe(t *testing.T) {
	w := newWorld(1)
	w.nodes[0].epoch -= int64(8 * time.Hour)
	w.answer = func() int64 { return 600 * ms }
	w.at(300*ms, func() { w.answer = w.loopback })
	right := w.nodes[1]
	for until := ms; until < 800*ms; until += ms {
		w.run(until)
		n := w.nodes[0]
		v := n.medianWall()
		off := n.source.monotonic(n.read(w.now)) + v.wall - right.source.monotonic(right.read(w.now)) - right.epoch
		if v.rivals == nil && abs(off) > v.doubt+ms {
			t.Fatalf("at %v its wall time is out by %v", time.Duration(w.now), time.Duration(off))
		}
	}
	if v := w.nodes[0].medianWall(); v.rivals != nil || v.doubt > 0 {
		t.Error("it never settled on a wall time")
	}
}

// A node that starts on a starved host with a wrong wall clock cannot tell the cluster's
// time yet. Its own clients have narrow bounds on its clock, and must not be placed by a guess.
func TestAStarvedWrongNodePlacesNoEventByAGuess(t *testing.T) {
	for seed := range *seeds {
		w := newWorld(seed)
		w.nodes[0].epoch += int64(8 * time.Hour)
		w.answer = func() int64 { return 10*ms + w.Int64N(40*ms) }
		w.at(1500*ms, func() { w.answer = w.loopback })
		w.run(2000 * ms)
		checkLabels(t, w, after(w.seen, 60*ms))
	}
}

// A frame that waited has narrow bounds from the node that it first met. The node that
// takes it may know that reference far less well, and must not place it by a guess.
func TestAFrameResentFromAStarvedNodeIsNotPlacedByAGuess(t *testing.T) {
	w := newWorld(1)
	w.resendAfter = 300 * ms
	for _, other := range w.nodes[1:] {
		w.least[[2]*machine{&w.nodes[0].machine, &other.machine}] = 30 * ms
	}
	w.at(500*ms, func() { w.failOver(w.processes[0], w.nodes[1]) })
	w.run(1000 * ms)
	checkLabels(t, w, after(w.seen, 100*ms))
}

// On a starved host quick probes are rare, and the rest are slow by any amount. Neither
// the rate nor the offset that they suggest may be believed, however long that lasts.
func TestLongStarvationDoesNotMoveTheWallTime(t *testing.T) {
	skipIfShort(t)
	for seed := range *seeds / 2 {
		w := newWorld(seed)
		w.nodes[0].epoch += int64(8 * time.Hour)
		starved := func(mean int64) func() int64 {
			return func() int64 { return int64(float64(mean) * (w.ExpFloat64() + w.ExpFloat64())) }
		}
		w.at(500*ms, func() { w.ask, w.answer = starved(20*ms), starved(100*ms) })
		w.run(45_000 * ms)
		checkLabels(t, w, after(w.seen, 100*ms))
	}
}
