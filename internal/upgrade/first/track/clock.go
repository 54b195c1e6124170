package track

import (
	"github.com/skewmon/skewmon/internal/model/event"
)

// Clock is what is known about a process's clock over a run of its events.
type Clock struct {
	// Shift is the reading minus the label.
	Shift int64
	// earlier is the latest that any event before this run can have happened,
	// on the reference of bounds[0].
	earlier int64
	// then is a measurement from before or after a stretch of coarse or carried ones,
	// which may say more than they do. Skew in it counts for the whole stretch.
	then *Clock
	// bounds[:measured] came from the traffic. If the process reported an
	// offset, it follows them, with reference trueTime.
	measured, n uint8
	// Carried says that Spread was measured later. See event.CarriedRef.
	Carried bool
	// Astray says that it lately stepped, and is now measured over epsilon from label time.
	// Only a clock that is measured as well can show that the two agree.
	Astray bool
	bounds [event.MaxBounds + 1]event.Bound
	// Spread bounds the reading minus the time in which labels are given.
	Spread event.Range
}

// trueTime is the reference of a reported offset.
const trueTime = 0

// Equal reports whether two clocks have the same bounds.
func (c *Clock) Equal(o *Clock) bool { return c == o || c.bounds == o.bounds && c.Spread == o.Spread }

// Bounded reports whether the clock has bounds of any kind.
func (c *Clock) Bounded() bool { return c.n > 0 }

// Sure reports whether the clock has a primary bound that certainly holds.
func (c *Clock) Sure() bool { return c.Bounded() && !c.Carried }

// Primary returns the bound that other clocks are most likely to share, if any.
func (c *Clock) Primary() (event.Bound, bool) { return c.bounds[0], c.n > 0 }

// Measured reports whether the clock has bounds from the traffic.
func (c *Clock) Measured() bool { return c.measured > 0 }

// Reported reports whether the process gave its own offset, and returns it.
func (c *Clock) Reported() (event.Range, bool) { return c.bounds[c.measured].Range, c.n > c.measured }

// Coarse reports whether the measurement is too wide to confirm epsilon.
func (c *Clock) Coarse(epsilon int64) bool { return c.measured > 0 && c.Spread.Width() > epsilon/2 }

// Vague reports whether the measurement cannot show that the clock agrees with another.
func (c *Clock) Vague(epsilon int64) bool { return c.Carried || c.Coarse(epsilon) }

// vouched reports whether bounds put the clock's labels within epsilon of the truth.
func (c *Clock) vouched(epsilon int64) bool { return c.Bounded() && narrow(c.Spread, epsilon) }

// Fine reports whether some measurement is narrow enough to confirm epsilon. Only
// then can a pair that fails the epsilon test leave its time in doubt.
func (c *Clock) Fine(epsilon int64) bool {
	for i := range c.bounds[:c.measured] {
		if narrow(c.bounds[i].Range, epsilon) {
			return true
		}
	}
	return false
}

// Extent returns the highest and lowest that the clock counts as being ahead of
// label time. A group of clocks is skewed when one's high exceeds another's low
// by more than epsilon.
func (c *Clock) Extent(epsilon int64) (high, low int64) {
	high, low = c.Shift, c.Shift
	if c.Vague(epsilon) {
		high, low = c.Spread.Lo, c.Spread.Hi
	}
	if r, ok := c.Reported(); ok {
		high, low = max(high, r.Hi), min(low, r.Lo)
	}
	if c.then != nil {
		thenHigh, thenLow := c.then.Extent(epsilon)
		high, low = max(high, thenHigh), min(low, thenLow)
	}
	return high, low
}

// Middle returns the middle of a range that is coarse, but no wider than epsilon.
// Against a fine clock it counts as the measurement.
func (c *Clock) Middle(epsilon int64) (int64, bool) {
	return c.Spread.Mid(), c.Coarse(epsilon) && !c.Carried && narrow(c.Spread, epsilon)
}

func difference(a, b event.Range) event.Range { return event.Range{Lo: a.Lo - b.Hi, Hi: a.Hi - b.Lo} }

// between returns the narrowest range for clock a minus clock b that one
// reference gives. Without a shared reference it goes through label time.
func between(a, b *Clock) (r event.Range, shared bool) {
	for i := range a.bounds[:a.n] {
		if j := b.find(a.bounds[i].Ref, i); j >= 0 {
			if d := difference(a.bounds[i].Range, b.bounds[j].Range); !shared || uint64(d.Width()) < uint64(r.Width()) {
				r, shared = d, true
			}
		}
	}
	if !shared {
		r = difference(a.Spread, b.Spread)
	}
	return r, shared
}

func narrow(r event.Range, epsilon int64) bool { return uint64(r.Width()) <= uint64(epsilon) }

// confirms reports whether a range for two clocks' difference rules out skew.
func confirms(r event.Range, epsilon int64) bool {
	return -epsilon <= r.Lo && r.Hi <= epsilon && narrow(r, epsilon)
}

// Agreement says how two clocks stand against epsilon.
type Agreement uint8

const (
	// Confirmed says that bounds show them to be within epsilon.
	Confirmed Agreement = iota
	// Declared says that nothing shows otherwise.
	Declared
	// Skewed says that they must be taken to differ by more.
	Skewed
)

// Agree judges two clocks against epsilon.
func Agree(a, b *Clock, epsilon int64) Agreement {
	if a.measured > 0 && b.measured > 0 && a.n == a.measured && b.n == b.measured &&
		a.bounds[0].Ref == b.bounds[0].Ref && a.then == nil && b.then == nil {
		// The usual case: no reference can show skew if this one rules it out.
		if confirms(difference(a.bounds[0].Range, b.bounds[0].Range), epsilon) {
			return Confirmed
		}
	}
	if a.then != nil && Agree(a.then, b, epsilon) == Skewed || b.then != nil && Agree(a, b.then, epsilon) == Skewed {
		return Skewed
	}
	ra, aReports := a.Reported()
	rb, bReports := b.Reported()
	if aReports && (bReports || b.n == 0) || bReports && a.n == 0 {
		if d := difference(ra, rb); d.Hi > epsilon || d.Lo < -epsilon {
			return Skewed
		} else if aReports && bReports && (a.measured == 0 || b.measured == 0) {
			return Confirmed
		}
	}
	r, shared := between(a, b)
	switch {
	case a.Carried || b.Carried:
		r, shared = difference(a.Spread, b.Spread), false
	case narrow(r, epsilon):
		r.Lo, r.Hi = r.Mid(), r.Mid()
	default:
		shared = aReports && bReports
	}
	switch {
	case r.Lo > epsilon || r.Hi < -epsilon:
		return Skewed
	case shared:
		return Confirmed
	case (a.Astray || b.Astray) && (a.Vague(epsilon) || b.Vague(epsilon)):
		return Skewed
	}
	return Declared
}

// AgreeAll returns the worst that Agree says of any two clocks, one from each list.
func AgreeAll(a, b []Clock, epsilon int64) Agreement {
	agreement := Confirmed
	for i := range a {
		for j := range b {
			agreement = max(agreement, Agree(&a[i], &b[j], epsilon))
		}
	}
	return agreement
}

// Order is what clock bounds show about two events.
type Order uint8

const (
	// Incomparable says that the clocks share no reference.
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
		switch d := difference(a.bounds[i].Range, b.bounds[j].Range); {
		case gap < d.Lo:
			return Before
		case gap > d.Hi:
			return After
		}
		order = Unsure
	}
	return order
}

func (c *Clock) find(ref uint64, likely int) int {
	if likely < int(c.n) && c.bounds[likely].Ref == ref {
		return likely
	}
	for j := range c.bounds[:c.n] {
		if c.bounds[j].Ref == ref {
			return j
		}
	}
	return -1
}
