package skew

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A pair that is behind takes a hundred clocks of each side at once. Their outlines say nothing if one is
// coarse, or if the two sides were cut apart and share no reference. Yet each need not meet each.

// fewClocks is how many are quicker to compare one by one.
const fewClocks = 4

// AgreeRuns is AgreeAll, but looks at each clock about once if all are measured and none is near being skewed.
func AgreeRuns(a, b []Clock, epsilon int64) Agreement {
	if min(len(a), len(b)) <= fewClocks {
		return AgreeAll(a, b, epsilon)
	}
	var x, y extremes
	if !x.addAll(a, epsilon) || !y.addAll(b, epsilon) || !x.near(&y, epsilon) {
		return AgreeAll(a, b, epsilon)
	}
	// One that is not confirmed is most often so against any other, so each is first tried once.
	if AgreeAll(a[:1], b, epsilon) != Confirmed || AgreeAll(a, b[:1], epsilon) != Confirmed {
		return Declared
	}
	return AgreeAll(a, b, epsilon)
}

// extremes holds the lowest and the highest that Agree may take any of some clocks to be: by
// what it believes, by their Spread, and on each reference.
type extremes struct {
	believed, spread event.Range
	on               [2 * event.MaxBounds]event.Bound
	n                int
}

// addAll reports whether the extremes are all that could make one of the clocks skewed.
func (e *extremes) addAll(clocks []Clock, epsilon int64) bool {
	e.believed = event.Range{Lo: event.MaxTime, Hi: -event.MaxTime}
	e.spread = e.believed
	for i := range clocks {
		for c := &clocks[i]; c != nil; c = c.then {
			if !e.add(c, epsilon) {
				return false
			}
		}
	}
	return true
}

func (e *extremes) add(c *Clock, epsilon int64) bool {
	if c.measured == 0 || c.n != c.measured || c.Astray || c.shows != 0 || c.lead.shown != 0 {
		return false
	}
	high, low := c.believed(epsilon)
	bounds.Widen(&e.believed, low, high)
	spread := countsAs(c.Spread, epsilon)
	bounds.Widen(&e.spread, spread.Lo, spread.Hi)
	for _, b := range c.Measurements() {
		r, i := countsAs(b.Range, epsilon), e.find(b.Ref)
		switch i {
		case len(e.on):
			return false
		case e.n:
			e.on[i], e.n = event.Bound{Ref: b.Ref, Range: r}, e.n+1
		default:
			bounds.Widen(&e.on[i].Range, r.Lo, r.Hi)
		}
	}
	return true
}

// countsAs is the middle of a narrow range. A wide one has the benefit of the doubt, so its ends change places.
func countsAs(r event.Range, epsilon int64) event.Range {
	if bounds.Narrow(r, epsilon) {
		return event.Range{Lo: r.Mid(), Hi: r.Mid()}
	}
	return event.Range{Lo: r.Hi, Hi: r.Lo}
}

// find returns n if the reference is new.
func (e *extremes) find(ref uint64) (i int) {
	for i < e.n && e.on[i].Ref != ref {
		i++
	}
	return i
}

func (e *extremes) near(o *extremes, epsilon int64) bool {
	for _, b := range e.on[:e.n] {
		if i := o.find(b.Ref); i < o.n && !near(b.Range, o.on[i].Range, epsilon) {
			return false
		}
	}
	return near(e.believed, o.believed, epsilon) && near(e.spread, o.spread, epsilon)
}

// near leaves a nanosecond for the rounding of middles.
func near(a, b event.Range, epsilon int64) bool { return a.Hi-b.Lo < epsilon && b.Hi-a.Lo < epsilon }
