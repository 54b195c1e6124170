package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Order is what clock bounds show about two events.
type Order uint8

const (
	// Incomparable says that the clocks share no reference, so that only epsilon can order the events.
	Incomparable Order = iota
	// Unsure says that the bounds allow either order.
	Unsure
	// Before says that the first event certainly came first.
	Before
	// After says that it certainly came second.
	After
)

// Compare orders a reading of a and one of b, which is less by gap, by the worst case of their bounds.
// belied says that a message has contradicted the offset reported with either.
func Compare(a, b *Clock, gap int64, belied bool) Order {
	// Nearly always both were measured on the same references, in the same order.
	for i := range min(int(a.measured), event.MaxBounds) {
		switch u, v := &a.bounds[i], &b.bounds[i]; {
		case u.Ref != v.Ref:
			return compareAny(a, b, gap, belied)
		case gap < u.Lo-v.Hi:
			return Before
		case gap > u.Hi-v.Lo:
			return After
		}
	}
	if a.n == 0 || a.n > a.measured {
		return compareAny(a, b, gap, belied)
	}
	return Unsure
}

func compareAny(a, b *Clock, gap int64, belied bool) Order {
	order := Incomparable
	if a.Carried {
		// It may have been fast and slewed back since, so epsilon must not prove its reading late.
		order = Unsure
	}
	for i := range a.bounds[:a.n] {
		j := b.find(a.bounds[i].Ref, i)
		if j < 0 {
			continue
		}
		d, counts := bounds.Difference(a.bounds[i].Range, b.bounds[j].Range), true
		if i == int(a.measured) {
			d, counts = claimed(a, b)
			counts = counts && !belied
		}
		switch {
		case !counts:
			continue
		case gap < d.Lo:
			return Before
		case gap > d.Hi:
			return After
		}
		order = Unsure
	}
	if a.measured > 0 && b.measured > 0 && gap <= bounds.Difference(a.Spread, b.Spread).Hi {
		// Bounds on different references prove nothing, but epsilon must not overrule them.
		return Unsure
	}
	return order
}

// DatesAlike reports whether the clock's events have only their own bounds from the traffic, and, if those are of an outage, one arrival.
func (c *Clock) DatesAlike() bool {
	return c.measured > 0 && c.n == c.measured && (!c.Carried || c.arrived != 0)
}

// CertainlyBefore returns the reading below which Compare says that an event on c, which DatesAlike, is Before a time on another clock.
func (c *Clock) CertainlyBefore(other *Clock, time int64) int64 {
	before, after := -time, int64(math.MaxInt64)
	for i := range c.bounds[:c.measured] {
		u := &c.bounds[i]
		if j := other.find(u.Ref, i); j >= 0 {
			// The first reference that gives an order decides.
			v := &other.bounds[j]
			before, after = max(before, min(u.Lo-v.Hi, after)), min(after, u.Hi-v.Lo+1)
		}
	}
	return time + min(before, event.MaxTime+1-time)
}
