package clock

import "github.com/skewmon/skewmon/internal/model/event"

// Errors covers, for some clocks, their labels less the time of each reference that all have bounds on.
// It is the small part of a Hull that one search can afford to make. The zero value covers none.
type Errors struct {
	refs [event.MaxBounds]event.Bound
	n    int
	any  bool
}

// Add is Hull's.
func (e *Errors) Add(c *Clock, lift int64) {
	if c.Is(Adrift) {
		lift = 0
	}
	shifts, kept := event.Range{Lo: limit(c.Shift - lift), Hi: c.Shift}, 0
	for i := 0; i < int(c.N) && c.Is(Measured); i++ {
		b := &c.Bounds[i]
		errors := minus(b.Range, shifts)
		if e.any {
			own := e.find(b.Ref, kept)
			if own < 0 {
				continue
			}
			// The references that the clock lacks end up behind the kept ones.
			errors, e.refs[own] = cover(errors, e.refs[own].Range), e.refs[kept]
		}
		e.refs[kept], kept = event.Bound{Ref: b.Ref, Range: errors}, kept+1
	}
	e.n, e.any = kept, true
}

// find returns the index of a reference, if it is not before another, or else -1.
func (e *Errors) find(ref uint64, from int) int {
	for i := from; i < e.n; i++ {
		if e.refs[i].Ref == ref {
			return i
		}
	}
	return -1
}

// Overlap is the most by which a label of one side can lie before one of the other, unless bounds show that its event came first.
func (e *Errors) Overlap(other *Errors) int64 {
	labels := int64(event.MaxTime)
	for _, own := range e.refs[:e.n] {
		if i := other.find(own.Ref, 0); i >= 0 {
			labels = min(labels, apart(own.Range, other.refs[i].Range))
		}
	}
	return labels
}
