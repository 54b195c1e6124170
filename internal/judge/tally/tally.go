// Package tally bounds a group's total over a short time, to rule out most of it without sorting or comparing intervals.
//
// The time is cut into buckets. In each, a member counts with the heaviest of its intervals that reach into it.
package tally

import (
	"math/bits"
	"slices"
)

const bucketBits = 9

// Tally is the bound from one label up to another. Its memory is used again after Reset.
type Tally struct {
	from, last int64
	shift      int
	// totals has the change at each bucket, until Close adds them up.
	totals [1<<bucketBits + 1]float64
	// recent has the member's intervals that may overlap its next. Their ends rise, and their weights fall.
	recent []step
	member int
}

// step is a weight that counts in the buckets before end.
type step struct {
	end    int
	weight float64
}

// Reset empties the tally, for the time from one label up to a later one.
func (t *Tally) Reset(from, to int64) {
	*t = Tally{from: from, last: to - 1, shift: max(bits.Len64(uint64(to-1-from))-bucketBits, 0), recent: t.recent[:0]}
}

func (t *Tally) bucket(label int64) int {
	return int(uint64(min(max(label, t.from), t.last)-t.from) >> t.shift)
}

// Add counts an interval between two labels, both included. Each member's must come together, in order.
func (t *Tally) Add(member int, from, to int64, weight float64) {
	if member != t.member {
		t.member, t.recent = member, t.recent[:0]
	}
	at, kept := t.bucket(from), t.recent[:0]
	for _, earlier := range t.recent {
		if earlier.end <= at {
			continue
		}
		if earlier.weight > weight {
			kept = append(kept, earlier)
		} else {
			t.raise(at, earlier.end, weight-earlier.weight)
		}
		at = earlier.end
	}
	end := max(at, t.bucket(to)+1)
	t.raise(at, end, weight)
	kept = append(kept, step{end, weight})
	t.recent = kept
}

func (t *Tally) raise(from, end int, by float64) {
	t.totals[from] += by
	t.totals[end] -= by
}

// Close must follow the last Add. It returns the greatest bound.
func (t *Tally) Close() (most float64) {
	total := 0.0
	for i := range t.totals {
		total += t.totals[i]
		t.totals[i] = total
		if total > most {
			most = total
		}
	}
	return most
}

// At returns the bound at a label.
func (t *Tally) At(label int64) float64 { return t.totals[t.bucket(label)] }

// Most returns the greatest bound between two labels, both included.
func (t *Tally) Most(from, to int64) float64 {
	return slices.Max(t.totals[t.bucket(from) : t.bucket(max(from, to))+1])
}
