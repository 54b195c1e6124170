package measure

import (
	"math"
	"slices"
	"time"
)

// Estimate is a median with its 95% confidence interval. Lo is 0, and Hi
// infinite, where the runs set no such limit.
type Estimate struct{ Lo, Mid, Hi float64 }

// Convergence is what one run says about its convergence time, in milliseconds.
// A run that did not converge has no upper end, and ranks after all that did.
func (r *Result) Convergence() Estimate {
	lo, hi := Milliseconds(r.Seen.Earliest), Milliseconds(r.Seen.Latest)
	if !r.Seen.Converged {
		return Estimate{lo, math.Inf(1), math.Inf(1)}
	}
	return Estimate{lo, (lo + hi) / 2, hi}
}

// Milliseconds is the unit of all results.
func Milliseconds(d time.Duration) float64 { return float64(d) / 1e6 }

// Ratio is what two ranges say about x divided by y. Two runs that both never
// converge, or both start converged, are a tie.
func Ratio(x, y Estimate) Estimate {
	divide := func(a, b, undefined float64) float64 {
		if math.IsNaN(a / b) {
			return undefined
		}
		return a / b
	}
	return Estimate{divide(x.Lo, y.Hi, 0), divide(x.Mid, y.Mid, 1), divide(x.Hi, y.Lo, math.Inf(1))}
}

// Median estimates the median of the distribution that the samples came from.
// The interval is the sign test's, taken over the samples' lower ends on one side
// and their upper ends on the other. It therefore assumes no shape, covers the
// monitor's doubt as well as chance, and needs no value for a run that never
// converged. It takes six samples to have any limits.
func Median(samples []Estimate) Estimate {
	n := len(samples)
	sorted := func(part func(Estimate) float64) []float64 {
		values := make([]float64, n)
		for i, s := range samples {
			values[i] = part(s)
		}
		slices.Sort(values)
		return values
	}
	mids := sorted(func(e Estimate) float64 { return e.Mid })
	median := Estimate{0, (mids[(n-1)/2] + mids[n/2]) / 2, math.Inf(1)}
	if k := outerRank(n); k > 0 {
		median.Lo = sorted(func(e Estimate) float64 { return e.Lo })[k-1]
		median.Hi = sorted(func(e Estimate) float64 { return e.Hi })[n-k]
	}
	return median
}

// outerRank is the greatest k for which fewer than k heads in n tosses of a fair
// coin has a chance of at most 2.5%.
func outerRank(n int) (k int) {
	logChance := -float64(n) * math.Ln2
	for tail := math.Exp(logChance); tail <= 0.025; tail += math.Exp(logChance) {
		k++
		logChance += math.Log(float64(n-k+1) / float64(k))
	}
	return k
}
