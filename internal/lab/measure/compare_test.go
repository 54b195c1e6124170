package measure

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/world"
)

// trials makes up runs that take the times that draw gives, and end at limit.
func trials(n int, limit float64, draw func() (free, locking float64)) Comparison {
	var l Level
	for range n {
		free, locking := draw()
		for mode, took := range [...]float64{world.LockFree: free, world.Locking: locking} {
			v := Value{min(took, limit), took > limit}
			l.Runs[mode] = append(l.Runs[mode], Result{Convergence: Reading{v, v, v, v}})
		}
	}
	return l.Compare(Convergence)
}

func TestStudentT(t *testing.T) {
	for _, c := range [][3]float64{{5, 0.05, 2.5706}, {9, 0.05, 2.2622}, {19, 0.05, 2.0930}, {1000, 0.05, 1.9623}, {5, 0.002, 5.893}, {19, 0.01, 2.861}} {
		if got := studentT(c[0], c[1]); math.Abs(got/c[2]-1) > 0.01 {
			t.Errorf("got %v for %v degrees of freedom and a chance of %v, want %v", got, c[0], c[1], c[2])
		}
	}
}

func TestEqualModesSeldomHaveAWinner(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, draw := range map[string]func() float64{
		"exponential": random.ExpFloat64,
		"mostly 0":    func() float64 { return max(random.ExpFloat64()-1.5, 0) },
		"heavy tail":  func() float64 { return 1 / math.Sqrt(random.Float64()) },
	} {
		for _, n := range []int{2, 6, 20} {
			winners := 0
			for range 1000 {
				if c := trials(n, 30, func() (float64, float64) { return draw(), draw() }); c.Settled() {
					winners++
				}
			}
			if winners > 65 || n < LeastTrials && winners > 0 {
				t.Errorf("%s, %d trials: a winner %d times in 1000", name, n, winners)
			}
		}
	}
}

func TestTheIntervalHoldsAKnownLead(t *testing.T) {
	random, held, found := rand.New(rand.NewPCG(2, 2)), 0, 0
	for range 1000 {
		c := trials(20, 1000, func() (float64, float64) {
			shared := 50 * random.Float64() // as a hard start slows both modes
			return shared + 2*random.ExpFloat64(), shared + 0.5 + random.ExpFloat64()/2
		})
		if lead := c.Sides[c.Leader.Other()].Mean[Likely].X - c.Sides[c.Leader].Mean[Likely].X; math.Abs(lead-c.Lead.Mid) > 1e-9 {
			t.Fatalf("the lead is %v, but the means differ by %v", c.Lead.Mid, lead)
		}
		if c.Leader == world.Locking && c.Lead.Lo <= 1 && 1 <= c.Lead.Hi {
			held++
		}
		if c.Settled() && c.Leader == world.Locking {
			found++
		}
	}
	// Skewed times cost Student's interval a little of its 95%.
	if held < 900 || held > 970 || found < 450 {
		t.Errorf("of 1000 intervals, %d held the lead and %d showed the winner", held, found)
	}
}

func TestACensoredModeNeverWins(t *testing.T) {
	trial := 0
	quickOrNever := func() float64 {
		if trial++; trial%20 == 0 {
			return math.Inf(1)
		}
		return 1
	}
	if c := trials(20, 100, func() (float64, float64) { return quickOrNever(), 50 }); c.Settled() || !c.Sides[world.LockFree].Mean[Likely].Censored {
		t.Errorf("one run never converged, yet got %+v", c)
	}
	if c := trials(20, 100, func() (float64, float64) { return math.Inf(1), 50 }); !c.Settled() || c.Leader != world.Locking || !math.IsInf(c.Lead.Hi, 1) {
		t.Errorf("only locking converged, yet got %+v", c)
	}
}

func TestACrossoverNeedsAWinnerOnEachSide(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	// sweep makes up a comparison at each rate, in which lock-free leads by that much.
	sweep := func(leads ...float64) []Crossover {
		var levels []Comparison
		for rate, lead := range leads {
			levels = append(levels, trials(20, 1000, func() (float64, float64) { return 10, 10 + lead + random.NormFloat64() }))
			levels[rate].Rate = float64(rate)
		}
		return Crossovers(levels)
	}
	if got := sweep(4, 2, 0, -2, -4); len(got) != 1 || got[0].Below.Rate != 1 || got[0].Above.Rate != 3 || got[0].Above.Leader != world.Locking {
		t.Errorf("got %+v", got)
	}
	claimed := 0
	for range 500 {
		if sweep(0, 0, 0, 0, 0, 0, 0, -4) != nil {
			claimed++
		}
	}
	if claimed > 25 {
		t.Errorf("lock-free is never better, yet %d sweeps of 500 had a crossover", claimed)
	}
}
