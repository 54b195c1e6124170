package stretch

import "math"

// Weight is what one member adds to a group's condition.
type Weight = int64

// sum adds up weights, of which thousands may overflow one.
type sum struct {
	// exact may wrap round. rough leaves out the low bits of each, and shows when it has.
	exact, rough int64
}

const roughShift = 32

// with returns the sum after one weight has replaced another.
func (s sum) with(weight, before Weight) sum {
	return sum{s.exact + weight - before, s.rough + weight>>roughShift - before>>roughShift}
}

// reaches reports whether it is at least need, which must be under 2^62.
func (s sum) reaches(need Weight) bool {
	return s.rough > math.MaxInt64>>(roughShift+1) || s.exact >= need
}
