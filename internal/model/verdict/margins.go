package verdict

import "math"

// Margins say how far the true overlap of a violation's intervals can lie below and above its estimate, by the
// clock bounds. Each is one more than a number of marginGrains, or 0 if there is no limit.
type Margins struct {
	Below, Above uint32
	// Whole says that the interval that likeliest ends first is closed, so that the estimate is of the whole overlap.
	Whole bool
}

// marginGrain lets the margins of a local network be stored in a byte or two.
const marginGrain = 1 << 10

// Margin returns the least that spans so many nanoseconds.
func Margin(ns int64) uint32 {
	if ns >= math.MaxInt32*marginGrain {
		return 0
	}
	return uint32((max(ns, 0)+marginGrain-1)/marginGrain) + 1
}

// LeastOverlap is how long a violation's states certainly coexisted, by its margins.
func (v *Verdict) LeastOverlap() int64 {
	if v.Margins.Below == 0 || !v.Proven {
		return 0
	}
	return max(v.Overlap-int64(v.Margins.Below-1)*marginGrain, 0)
}

// MostOverlap is the longest that they can have, if its margins set a limit.
func (v *Verdict) MostOverlap() (ns int64, limited bool) {
	if v.Margins.Above == 0 {
		return 0, false
	}
	return max(v.Overlap+int64(v.Margins.Above-1)*marginGrain, 0), true
}
