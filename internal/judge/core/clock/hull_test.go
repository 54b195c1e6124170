package clock

import (
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// some returns a few neighbouring clocks of a made-up stream, and their hull.
func (d draw) some(t *testing.T) (clocks []Clock, h Hull) {
	clocks, _ = follow(t, d.stream(), event.MaxFrameEvents, func(*Follower) {})
	clocks = clocks[d.IntN(len(clocks)):]
	clocks = clocks[:min(len(clocks), 1+d.IntN(4))]
	for i := range clocks {
		h.Add(&clocks[i], 0)
	}
	return clocks, h
}

// furthest returns the most by which a label of a can lie before one of b, in a violation or a near miss.
func furthest(a, b *Clock, agreement Agreement, refute bool) int64 {
	byTest2 := epsilon + a.Shift - b.Shift
	skew, related := Between(a, b)
	byBounds := a.Shift - b.Shift - skew.Lo
	switch {
	case related && agreement == Doubt:
		return byBounds
	case !related && refute && agreement == Declare && (a.Traits & b.Traits).Is(Credible):
		return min(byTest2, a.Shift-b.Shift-minus(a.Offset, b.Offset).Lo)
	case related && refute:
		return min(byTest2, byBounds)
	}
	return byTest2
}

func TestAHullStandsForAllItsClocks(t *testing.T) {
	seen := map[Agreement]int{}
	for seed := range uint64(20_000) {
		d := draw{Rand: rand.New(rand.NewPCG(seed, 2))}
		as, a := d.some(t)
		bs, b := d.some(t)
		reach := Reach(&a, &b, epsilon, seed%2 == 0)
		for _, x := range as {
			for _, y := range bs {
				agreement := Agree(&x, &y, epsilon)
				seen[agreement]++
				skew, related := Between(&x, &y)
				// Bounds that the estimates contradict are Unbounded, but Reach covers them all the same.
				searched := related && agreement == Unbounded && x.Shift-y.Shift-skew.Lo <= reach
				fault := ""
				switch {
				case agreement != Agree(&y, &x, epsilon):
					fault = "is not symmetric"
				case Skewed(&x, &y, epsilon) != (agreement == Skew):
					fault = "differs from Skewed"
				case agreement >= Unbounded && !searched && !Troubled(&a, &b, epsilon):
					fault = "is not troubled"
				case agreement > Declare && Calm(&a, &b, epsilon):
					fault = "is calm"
				case agreement < Skew && agreement > Confirm && Confirmed(&a, &b, epsilon):
					fault = "is confirmed"
				case agreement < Skew && min(furthest(&x, &y, agreement, seed%2 == 0), MostReach(epsilon)) > reach:
					fault = "is out of reach"
				}
				if fault != "" {
					t.Fatalf("seed %d: agreement %d %s:\n%+v\n%+v", seed, agreement, fault, x, y)
				}
			}
		}
	}
	if len(seen) != int(Skew)+1 {
		t.Errorf("only some agreements were drawn: %v", seen)
	}
}

func TestAFewBadClocksAreTheOnlySuspects(t *testing.T) {
	var hulls []*Hull
	for _, at := range []int64{-ms, 40 * ms, 0, 2 * ms, -3600_000 * ms, ms} {
		c := Clock{Shift: at, Span: point(at), Estimate: at, Place: at}
		hulls = append(hulls, &Hull{})
		hulls[len(hulls)-1].Add(&c, 0)
	}
	if got := Suspects(hulls, epsilon); len(got) != 2 || got[0] != 1 || got[1] != 4 {
		t.Errorf("the suspects are %v", got)
	}
}

func TestAnOutageWidensNoSearch(t *testing.T) {
	carried := func(shift, width int64) *Hull {
		span := event.Range{Lo: shift - width/2, Hi: shift + width/2}
		c := Clock{Shift: shift, Estimate: shift, Place: shift, Span: span, Traits: Measured | Carried, N: 1}
		c.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -30_000 * ms, Hi: event.MaxTime / 2}}
		h := &Hull{}
		h.Add(&c, 0)
		return h
	}
	// The wider spans leave the pair in doubt, but then no bounds can clear it.
	for _, width := range []int64{ms / 10, 2 * ms} {
		if reach := Reach(carried(0, width), carried(4*ms, width), epsilon, true); reach != epsilon+4*ms {
			t.Errorf("with spans of %d ns the reach is %d ns", width, reach)
		}
	}
}

// Two nodes that differ on the cluster's time can date clocks alike which their bounds set apart.
func TestAHullSearchesAsFarAsBoundsThatItsLabelsContradict(t *testing.T) {
	on := func(bounds event.Range) (Clock, *Hull) {
		c, h := Clock{Span: event.Range{Lo: -bounds.Width() / 2, Hi: bounds.Width() / 2}, Traits: Measured, N: 1}, &Hull{}
		c.Bounds[0] = event.Bound{Ref: 1, Range: bounds}
		h.Add(&c, 0)
		return c, h
	}
	for _, bounds := range []event.Range{{Lo: 4 * ms, Hi: 7 * ms}, {Lo: 20 * ms, Hi: 21 * ms}} {
		x, a := on(event.Range{})
		y, b := on(bounds)
		if _, doubtful := Leeway(a, b, epsilon); Agree(&x, &y, epsilon) < Doubt || Reach(a, b, epsilon, true) < bounds.Hi || !doubtful {
			t.Errorf("with bounds %v the reach is %d ns", bounds, Reach(a, b, epsilon, true))
		}
	}
}

// Clocks up to 4 ms apart are in doubt if both have narrow spans, and at a lone node most have wide ones.
func TestDoubtOfNarrowClocksWidensNoSearchOfWideOnes(t *testing.T) {
	doubted := 0
	for seed := range uint64(2000) {
		random, loosened := rand.New(rand.NewPCG(seed, 3)), seed%2 == 0
		clocks, h := make([]Clock, 8), &Hull{}
		for i := range clocks {
			shift, most := random.Int64N(4*ms), []int64{2 * ms, 50 * ms}[i%2]
			span := event.Range{Lo: shift - random.Int64N(most), Hi: shift + random.Int64N(most)}
			if loosened {
				// Only a lone node's span is off centre, and that one covers its bounds.
				span.Lo = 2*shift - span.Hi
			}
			clocks[i] = Clock{Shift: shift, Estimate: shift, Place: shift, Span: span, Traits: Measured, N: 1}
			if loosened {
				span.Hi += 30 * ms
			}
			clocks[i].Bounds[0] = event.Bound{Ref: 1, Range: span}
			h.Add(&clocks[i], 0)
		}
		reach := Reach(h, h, epsilon, true)
		if !loosened && reach > 2*epsilon+4*ms {
			t.Fatalf("seed %d: the reach is %d ns", seed, reach)
		}
		for _, x := range clocks {
			for _, y := range clocks {
				agreement := Agree(&x, &y, epsilon)
				if agreement > Doubt || furthest(&x, &y, agreement, true) > reach {
					t.Fatalf("seed %d: agreement %d is out of reach:\n%+v\n%+v", seed, agreement, x, y)
				}
				if agreement == Doubt {
					doubted++
				}
			}
		}
	}
	if doubted == 0 {
		t.Error("no clocks were in doubt")
	}
}
