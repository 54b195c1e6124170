package measure

import "math"

// LeastTrials is the fewest that give an interval. With fewer, one mode wins them
// all by chance more than one time in twenty.
const LeastTrials = 6

// Estimate is a mean with its confidence interval. A limit is infinite where
// the trials set none.
type Estimate struct{ Lo, Mid, Hi float64 }

// risk is the chance that an interval may miss.
const risk = 0.05

// mean estimates the mean of what the samples were drawn from, by Student's t.
func mean(samples []float64, risk float64) Estimate {
	n := float64(len(samples))
	var mid, squares float64
	for _, x := range samples {
		mid += x / n
	}
	if len(samples) < LeastTrials {
		return Estimate{math.Inf(-1), mid, math.Inf(1)}
	}
	for _, x := range samples {
		squares += (x - mid) * (x - mid)
	}
	half := studentT(n-1, risk) * math.Sqrt(squares/(n-1)/n)
	return Estimate{mid - half, mid, mid + half}
}

// studentT is the size that Student's t exceeds with the chance given, by the
// Cornish-Fisher expansion. From five degrees of freedom on, it is within 1%.
func studentT(freedom, chance float64) float64 {
	z := math.Sqrt2 * math.Erfinv(1-chance)
	q := z * z
	terms := [...]float64{1, (q + 1) / 4, ((5*q+16)*q + 3) / 96, (((3*q+19)*q+17)*q - 15) / 384, ((((79*q+776)*q+1482)*q-1920)*q - 945) / 92160}
	var sum float64
	for power, term := range terms {
		sum += term / math.Pow(freedom, float64(power))
	}
	return z * sum
}
