package measure

import (
	"math"

	"github.com/skewmon/skewmon/internal/lab/world"
)

// Level compares the two modes at one fault rate.
type Level struct {
	Rate float64
	// Runs holds each mode's results, paired by trial.
	Runs [len(world.Modes)][]Result
	// Time is each mode's median convergence time, and Failures the number of its
	// runs that did not converge.
	Time     [len(world.Modes)]Estimate
	Failures [len(world.Modes)]int
	// SpeedUp is the median, over the pairs, of locking's time divided by lock-free's.
	SpeedUp Estimate
}

// Compare sums up results, which are in order of trial, at each of the rates.
func Compare(rates []float64, results []Result) []Level {
	levels := make([]Level, len(rates))
	for i, rate := range rates {
		l := &levels[i]
		l.Rate = rate
		var times [len(world.Modes)][]Estimate
		for _, r := range results {
			if r.Rate == rate {
				l.Runs[r.Mode], times[r.Mode] = append(l.Runs[r.Mode], r), append(times[r.Mode], r.Convergence())
				if !r.Seen.Converged {
					l.Failures[r.Mode]++
				}
			}
		}
		var ratios []Estimate
		for trial, free := range times[world.LockFree] {
			ratios = append(ratios, Ratio(times[world.Locking][trial], free))
		}
		l.Time, l.SpeedUp = [...]Estimate{Median(times[world.LockFree]), Median(times[world.Locking])}, Median(ratios)
	}
	return levels
}

// BreakEven finds the first rate at which the median speed-up passes 1, by
// interpolating its logarithm between two levels. Lo and Hi are the nearest rates
// on either side at which the winner is beyond doubt.
func BreakEven(levels []Level) (rate Estimate, found bool) {
	for i := 1; i < len(levels); i++ {
		before, after := math.Log(levels[i-1].SpeedUp.Mid), math.Log(levels[i].SpeedUp.Mid)
		if before*after > 0 || before == 0 || math.IsNaN(before*after) {
			continue
		}
		share := before / (before - after)
		if math.IsInf(before-after, 0) {
			share = 0.5
		}
		rate = Estimate{0, levels[i-1].Rate + share*(levels[i].Rate-levels[i-1].Rate), math.Inf(1)}
		for j, l := range levels {
			switch freeWins := l.SpeedUp.Lo > 1; {
			case !freeWins && l.SpeedUp.Hi >= 1:
			case j < i && freeWins == (before > 0):
				rate.Lo = l.Rate
			case j >= i && freeWins != (before > 0):
				rate.Hi = min(rate.Hi, l.Rate)
			}
		}
		return rate, true
	}
	return rate, false
}

// Holds reports whether the monitor's range holds the true convergence time. The
// range of a run that did not converge has no upper end.
func (r *Result) Holds() bool {
	return r.Seen.Earliest <= r.True.Settled && (r.True.Settled <= r.Seen.Latest || !r.Seen.Converged)
}
