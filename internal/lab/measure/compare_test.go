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
			l.Runs[mode] = append(l.Runs[mode], Result{Convergence: Reading{Likely: {min(took, limit), took > limit}}})
		}
	}
	return l.Compare(Convergence)
}

func TestStudentT(t *testing.T) {
	for freedom, want := range map[float64]float64{5: 2.5706, 9: 2.2622, 19: 2.0930, 1000: 1.9623} {
		if got := studentT(freedom); math.Abs(got-want) > 0.001 {
			t.Errorf("got %v for %v degrees of freedom, want %v", got, freedom, want)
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
	at := func(rate float64, leader world.Mode, least float64) Comparison {
		return Comparison{Rate: rate, Leader: leader, Lead: Estimate{least, 1, 2}}
	}
	levels := []Comparison{at(0, world.LockFree, 0.5), at(1, world.Locking, -0.1), at(2, world.LockFree, 0.1), at(3, world.Locking, -1), at(4, world.Locking, 0.2)}
	if got := Crossovers(levels); len(got) != 1 || got[0].Below.Rate != 2 || got[0].Above.Rate != 4 {
		t.Errorf("got %+v", got)
	}
	if got := Crossovers(levels[:4]); got != nil {
		t.Errorf("locking never wins, yet got %+v", got)
	}
}
