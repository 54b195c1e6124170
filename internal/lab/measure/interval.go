package measure

import "math"

// LeastTrials is the fewest that give an interval. With fewer, one mode wins them
// all by chance more than one time in twenty.
const LeastTrials = 6

// Estimate is a mean with its 95% confidence interval. A limit is infinite where
// the trials set none.
type Estimate struct{ Lo, Mid, Hi float64 }

// Mean estimates the mean of what the samples were drawn from, by Student's t.
func Mean(samples []float64) Estimate {
	n := float64(len(samples))
	var mean, squares float64
	for _, x := range samples {
		mean += x / n
	}
	if len(samples) < LeastTrials {
		return Estimate{math.Inf(-1), mean, math.Inf(1)}
	}
	for _, x := range samples {
		squares += (x - mean) * (x - mean)
	}
	half := studentT(n-1) * math.Sqrt(squares/(n-1)/n)
	return Estimate{mean - half, mean, mean + half}
}

// studentT is the 97.5% point of Student's distribution, by its expansion around
// the normal's. From five degrees of freedom on, it is within 0.001.
func studentT(freedom float64) float64 {
	return 1.959964 + (2.372271+(2.822499+(2.555850+1.589534/freedom)/freedom)/freedom)/freedom
}
