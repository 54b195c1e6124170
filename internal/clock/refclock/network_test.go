package refclock

import (
	"math"
	"slices"
	"testing"
	"time"
)

func skipIfShort(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates for seconds, on one goroutine")
	}
}

// newNetwork is a world of virtual machines, with round trips of 1.2 to 2.2 ms to the nodes and
// 0.8 ms between them. The directions of a path differ by up to lopsided, and rates by up to 60 ppm.
func newNetwork(seed uint64, lopsided int64) *world {
	w := newWorld(seed)
	jitter := func(scale int64) func() int64 {
		return func() int64 {
			waits := w.ExpFloat64() + w.ExpFloat64() + w.ExpFloat64()
			if w.IntN(20) == 0 {
				waits += 11.4 * w.ExpFloat64()
			}
			return int64(waits * float64(scale))
		}
	}
	w.up, w.down, w.ask, w.answer = jitter(130*us), jitter(130*us), jitter(83*us), jitter(83*us)
	connect := func(a, b *machine, roundTrip int64) {
		longer := int64((2*w.Float64() - 1) * float64(min(lopsided, roundTrip)))
		w.least[[2]*machine{a, b}], w.least[[2]*machine{b, a}] = (roundTrip+longer)/2, (roundTrip-longer)/2
	}
	for i, n := range w.nodes {
		p := w.processes[i]
		n.rate, p.rate = 1+(w.Float64()-0.5)*60e-6, 1+(w.Float64()-0.5)*60e-6
		connect(&n.machine, &w.nodes[(i+1)%3].machine, 800*us)
		connect(&p.machine, &n.machine, 1200*us+w.Int64N(1000*us))
	}
	return w
}

// pairs yields each event with the latest one of the next process.
func (w *world) pairs(from int64, yield func(a, b *sighting)) {
	seen, latest := after(w.seen, from), map[*simProcess]*sighting{}
	for i := range seen {
		a := &seen[i]
		latest[a.process] = a
		if b := latest[w.processes[(slices.Index(w.processes, a.process)+1)%3]]; b != nil {
			yield(a, b)
		}
	}
}

// estimateErrors returns by how much the estimates misjudge the time between two processes' events.
func (w *world) estimateErrors(t *testing.T, from int64) (errors []int64) {
	t.Helper()
	lacking := 0
	w.pairs(from, func(a, b *sighting) {
		if a.Estimated && b.Estimated {
			errors = append(errors, abs((a.wall-a.Estimate)-(b.wall-b.Estimate)-(a.at-b.at)))
		} else {
			lacking++
		}
	})
	if lacking > len(errors)/100 {
		t.Fatalf("%d pairs have an estimate, and %d have none", len(errors), lacking)
	}
	return errors
}

func quantile(values []int64, q float64) time.Duration {
	slices.Sort(values)
	return time.Duration(values[int(q*float64(len(values)-1))])
}

// realShare is the share of likely alarms that are real, and equally of true
// violations that are likely, if states last 0.5 ms on average and at random.
func realShare(errors []int64) (share float64) {
	for _, e := range errors {
		x := float64(e) / float64(ms)
		share += (1 + x) * math.Exp(-2*x) / float64(len(errors))
	}
	return share
}

// With -v -seeds 600 this prints the table of journal/decisions/likely.md.
func TestEstimatesAreAsGoodAsThePathsAreEven(t *testing.T) {
	skipIfShort(t)
	for _, want := range []struct {
		lopsided int64
		real     float64
	}{{0, 0.97}, {50 * us, 0.96}, {100 * us, 0.93}, {200 * us, 0.88}, {400 * us, 0.78}, {800 * us, 0.6}} {
		var errors []int64
		for seed := range *seeds / 3 {
			w := newNetwork(seed, want.lopsided)
			w.run(8000 * ms)
			checkOffsets(t, seed, w, w.seen)
			errors = append(errors, w.estimateErrors(t, 3000*ms)...)
		}
		share := realShare(errors)
		t.Logf("lopsided by %v: errors of %v and %v at p99, so %.1f%% real", time.Duration(want.lopsided), quantile(errors, 0.5), quantile(errors, 0.99), 100*share)
		if share < want.real {
			t.Errorf("that is under %v", want.real)
		}
	}
}

func TestEstimatesFollowAnyLawfulRateAndAFreeze(t *testing.T) {
	for seed := range *seeds / 3 {
		w := newNetwork(seed, 0)
		w.processes[0].rate, w.processes[1].rate = 1+0.9*defaultDrift, 1-0.9*defaultDrift
		w.processes[2].stopAt, w.processes[2].stopOf = 1000*ms, 300*ms
		w.run(6000 * ms)
		if worst := quantile(w.estimateErrors(t, 4000*ms), 0.99); worst > 150*time.Microsecond {
			t.Errorf("seed %d: the estimates are out by %v", seed, worst)
		}
	}
}

// One path between nodes is 600 µs slower one way, so that taken alone it errs by 300.
func TestLoopsBetweenNodesCorrectALopsidedPath(t *testing.T) {
	w := newNetwork(1, 0)
	w.least[[2]*machine{&w.nodes[0].machine, &w.nodes[1].machine}] += 600 * us
	w.run(6000 * ms)
	if worst := quantile(w.estimateErrors(t, 3000*ms), 0.9); worst > 250*time.Microsecond {
		t.Errorf("the estimates are out by %v", worst)
	}
}

// With -v this also prints what waiting for a quicker trip would gain. See experiments/quicker-trip.
func TestAPairsUncertaintyIsNearItsQuickestTrips(t *testing.T) {
	skipIfShort(t)
	for _, wait := range []int64{0, 20 * ms, 40 * ms, 100 * ms} {
		var ratios []int64
		for seed := range *seeds / 3 {
			w := newNetwork(seed, 50*us)
			w.resendAfter = wait
			w.run(2000 * ms)
			checkOffsets(t, seed, w, w.seen)
			roundTrip := func(a, b *machine) int64 { return w.least[[2]*machine{a, b}] + w.least[[2]*machine{b, a}] }
			w.pairs(500*ms, func(a, b *sighting) {
				x, y, narrowest := a.process, b.process, int64(math.MaxInt64)
				if a.Carried() || b.Carried() {
					return
				}
				for i := range a.N {
					narrowest = min(narrowest, a.Bounds[i].Width()+b.Bounds[i].Width())
				}
				limit := roundTrip(&x.machine, &x.node.machine) + roundTrip(&x.node.machine, &y.node.machine) + roundTrip(&y.node.machine, &y.machine)
				ratios = append(ratios, 1000*narrowest/limit)
			})
		}
		median := float64(quantile(ratios, 0.5)) / 1000
		t.Logf("after a wait of %v: %.2f times the least round trips, and %.2f at p99", time.Duration(wait), median, float64(quantile(ratios, 0.99))/1000)
		// About 0.07 of it allows for a pause of a node.
		if median > 1.42 {
			t.Error("that is too wide")
		}
	}
}
