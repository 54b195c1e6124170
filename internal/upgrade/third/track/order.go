package track

import "github.com/skewmon/skewmon/internal/model/event"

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

// Compare orders two events by the worst case of their clock bounds.
func Compare(x, y At) Order {
	p, q := x.Point(), y.Point()
	a, b, gap := &x.Chunk.clocks[p.clock], &y.Chunk.clocks[q.clock], p.Time-q.Time
	// Nearly always both were measured on the same references, in the same order.
	for i := range min(int(a.measured), event.MaxBounds) {
		switch u, v := &a.bounds[i], &b.bounds[i]; {
		case u.Ref != v.Ref:
			return compareAny(x, y)
		case gap < u.Lo-v.Hi:
			return Before
		case gap > u.Hi-v.Lo:
			return After
		}
	}
	if a.n == 0 || a.n > a.measured {
		return compareAny(x, y)
	}
	return Unsure
}

func compareAny(x, y At) Order {
	a, b, gap := x.Clock(), y.Clock(), x.Point().Time-y.Point().Time
	order := Incomparable
	if a.Carried {
		// It may have been fast and slewed back since, so epsilon must not prove x late.
		order = Unsure
	}
	for i := range a.bounds[:a.n] {
		j := b.find(a.bounds[i].Ref, i)
		if j < 0 {
			continue
		}
		d, counts := difference(a.bounds[i].Range, b.bounds[j].Range), true
		if i == int(a.measured) {
			d, counts = claimed(a, b)
			counts = counts && !x.Has(Belied) && !y.Has(Belied)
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
	if a.measured > 0 && b.measured > 0 && gap <= difference(a.Spread, b.Spread).Hi {
		// Bounds on different references prove nothing, but epsilon must not overrule them.
		return Unsure
	}
	return order
}
