package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Clock is what is known about a process's clock over a run of its events.
type Clock struct {
	// Shift is the reading minus the label.
	Shift int64
	// earlier is the latest that any event before this run can have happened,
	// on the reference of bounds[0].
	earlier int64
	// then is the measurement that followed a stretch of coarse or carried ones, and
	// may say more than they do. Skew in it counts for the whole stretch.
	then *Clock
	// bounds[:measured] came from the traffic. If the process reported an
	// offset, it follows them, with reference TrueTime.
	measured, n uint8
	// Carried says that Spread was measured later. See event.CarriedRef.
	Carried bool
	// Astray says that it stepped by over epsilon, and has not been shown to be right since.
	// It can then agree with another only if both are sharp, which says that it is well
	// known where they stand.
	Astray, sharp bool
	// recalls says that earlier evidence tells more than the bounds, and puts it in known.
	recalls bool
	// Belied says that a message has contradicted its offset, and denied that a measurement or steps do.
	Belied, denied bool
	// lean, if estimated, is how far the likeliest offset lies above the low end of its own range.
	estimated bool
	// outdated says that it has blurred far from label time. Without knownAt, its measurements had been narrow but not fine.
	outdated bool
	// Slewing says that it was measured while label time slewed. That time passes every clock in turn,
	// so a place against it can be compared only with another measurement.
	Slewing bool
	// laterFile says that its frame is from a file, but not from one that the incarnation began with.
	laterFile bool
	// live and late are from the lateness of a clock that is not measured.
	live   bool
	late   int64
	bounds [event.MaxBounds + 1]event.Bound
	lean   int64
	// shows is belief.shows.
	shows int64
	// lead is kept only if the clock is not measured.
	lead Lead
	// overrun is how many grains further ahead its arrivals put it than its offset does.
	overrun int32
	// drifted is how many grains it has moved away from label time without a step, if that is much.
	drifted int32
	// crept is how many grains of slow moves its excursion sums, and returned how many have brought it in from its furthest.
	crept, returned int32
	// slewed is how many grains of Spread are from slews of label time.
	slewed int32
	// promptest is its greatest reading less arrival of late, in grains, if it is not measured.
	promptest int32
	// gained is that of its lateness, in grains.
	gained int32
	// widened is how far bounds[0] reaches below its own range, to allow for a lone node's pause.
	widened int32
	// Spread bounds the reading minus the time in which labels are given.
	Spread event.Range
	known  event.Range
	// finest is how far from known its narrowest measurements put it, if it has blurred since. Either may show skew.
	finest int64
	// knownAt is the label of the measurement that known is from, if it has blurred since. outAt is set with returned.
	knownAt, outAt int64
	// arrived is when its frame reached a node, or 0, unless its own bounds say more.
	arrived int64
}

// TrueTime is the reference of a reported offset.
const TrueTime = 0

// Perfect returns a clock that is known to keep label time.
func Perfect() *Clock { return &Clock{sharp: true} }

// Equal reports whether the same is known of two clocks.
func (c *Clock) Equal(o *Clock) bool {
	return c == o || c.bounds == o.bounds && c.Spread == o.Spread && c.known == o.known && c.finest == o.finest && c.Astray == o.Astray && c.shows == o.shows &&
		c.lead == o.lead && c.denied == o.denied && c.overrun == o.overrun && c.Slewing == o.Slewing
}

// Lead returns how the clock stands against the cluster's time.
func (c *Clock) Lead() Lead {
	switch {
	case c.measured > 0:
		return Lead{0, grains(c.place().Hi)}
	case c.recalls && c.n == 0:
		return Lead{c.lead.shown, max(grains(c.place().Hi), c.lead.allowed)}
	}
	return c.lead
}

// Blur returns how roughly the clock's place is known. It is at most half of epsilon if the clock is sharp.
func (c *Clock) Blur(epsilon int64) int64 {
	switch {
	case c.sharp:
		return min(c.place().Width(), epsilon/2)
	case c.Astray || c.n == 0 && !c.recalls:
		return event.MaxTime
	}
	return max(c.place().Width(), epsilon/2+1)
}

// Tolerates returns the greatest Blur with which a clock can agree with this one, if its steps set a limit.
func (c *Clock) Tolerates(epsilon int64) (blur int64, limited bool) {
	if c.Astray {
		return epsilon / 2, true
	}
	return c.shows, c.shows != 0
}

// needsBetter reports whether another clock is known too roughly to show where c's steps have put it.
func (c *Clock) needsBetter(other *Clock, epsilon int64) bool {
	most, limited := c.Tolerates(epsilon)
	return limited && max(c.Blur(epsilon), other.Blur(epsilon)) > most
}

// Bounded reports whether the clock has bounds of any kind.
func (c *Clock) Bounded() bool { return c.n > 0 }

// Sure reports whether the clock has a primary bound that certainly holds.
func (c *Clock) Sure() bool { return c.trusted() && !c.Carried }

// trusted reports whether the clock has a primary bound that nothing contradicts.
func (c *Clock) trusted() bool {
	return c.measured > 0 || c.n > 0 && !c.Belied && !c.denied && c.overrun == 0
}

// Primary returns the bound that other clocks are most likely to share, if any.
func (c *Clock) Primary() (event.Bound, bool) { return c.bounds[0], c.trusted() }

// Measured reports whether the clock has bounds from the traffic.
func (c *Clock) Measured() bool { return c.measured > 0 }

// Measurements returns the bounds from the traffic.
func (c *Clock) Measurements() []event.Bound { return c.bounds[:c.measured] }

// Reported reports whether the process gave its own offset, and returns it.
func (c *Clock) Reported() (event.Range, bool) { return c.bounds[c.measured].Range, c.n > c.measured }

// Denied reports whether a measurement or steps contradict the clock's offset.
func (c *Clock) Denied() bool { return c.denied }

// Lost reports whether the clock is astray, and nothing shows by how much.
func (c *Clock) Lost() bool { return c.Astray && !c.sharp }

// Arrived returns when the clock's frame reached a node, or 0 if that is unknown or its bounds say more.
func (c *Clock) Arrived() int64 { return c.arrived }

// Earlier returns the latest that any event before the clock's run can have happened, on its primary reference.
func (c *Clock) Earlier() int64 { return c.earlier }

// Promptest returns an unmeasured clock's greatest reading less arrival of late, unless that is too great to keep.
func (c *Clock) Promptest() (lead int64, ok bool) {
	return int64(c.promptest) * event.ArrivalGrain, bounds.Abs(int64(c.promptest)) < math.MaxInt32
}

// ShownAhead returns how far arrivals have proved the clock to be ahead, or 0.
func (c *Clock) ShownAhead() int64 { return c.lead.Shown() }

// Then returns the later measurement that counts for this clock too, or nil.
func (c *Clock) Then() *Clock { return c.then }

// Coarse reports whether the measurement is too wide to confirm epsilon.
func (c *Clock) Coarse(epsilon int64) bool { return c.measured > 0 && c.Spread.Width() > epsilon/2 }

// measuredLater reports whether Spread is carried, and is not the frame's own range.
func (c *Clock) measuredLater() bool { return c.Carried && !c.estimated }

// own returns the first bound of a clock that was measured at the time, as it is unless a lone node paused.
func (c *Clock) own() event.Range {
	return bounds.Moved(c.Spread, c.bounds[0].Lo+int64(c.widened)-c.Spread.Lo)
}

// MeasuredThen reports whether Spread is a measurement of the frame itself.
func (c *Clock) MeasuredThen() bool { return c.measured > 0 && !c.measuredLater() }

// Wall returns how far label time was ahead of the first reference, for a clock that was MeasuredThen.
func (c *Clock) Wall() int64 { return c.own().Lo - c.Spread.Lo }

// Vague reports whether the measurement counts only by its ends.
func (c *Clock) Vague(epsilon int64) bool { return c.measuredLater() || c.Coarse(epsilon) }

// Fine reports whether some measurement is narrow enough to confirm epsilon. Only
// then can a pair that fails the epsilon test leave its time in doubt.
func (c *Clock) Fine(epsilon int64) bool {
	for i := range c.bounds[:c.measured] {
		if bounds.Narrow(c.bounds[i].Range, epsilon) {
			return true
		}
	}
	return false
}

// Extent returns the highest and lowest that the clock counts as being ahead of
// label time. A group of clocks is skewed when one's high exceeds another's low
// by more than epsilon.
func (c *Clock) Extent(epsilon int64) (high, low int64) {
	high, low = c.believed(epsilon)
	if r, ok := c.Reported(); ok {
		high, low = max(high, r.Hi), min(low, r.Lo)
	}
	if c.then != nil {
		thenHigh, thenLow := c.then.Extent(epsilon)
		high, low = max(high, thenHigh), min(low, thenLow)
	}
	return high, low
}

// ExtentBesideClaims is Extent for a group that also compares its offsets with each other. It leaves out
// that of a measured clock which is near true time, since label time may be the one that is not.
func (c *Clock) ExtentBesideClaims(epsilon int64) (high, low int64) {
	if c.measured == 0 || c.Adrift(epsilon) {
		return c.Extent(epsilon)
	}
	high, low = c.believed(epsilon)
	if c.then != nil {
		thenHigh, thenLow := c.then.ExtentBesideClaims(epsilon)
		high, low = max(high, thenHigh), min(low, thenLow)
	}
	return high, low
}

// OwnExtent is Extent without any offset or later measurement.
func (c *Clock) OwnExtent(epsilon int64) (high, low int64) { return c.believed(epsilon) }

// believed is Extent by the clock's Spread and by what it recalls.
func (c *Clock) believed(epsilon int64) (high, low int64) {
	high, low = c.Shift, c.Shift
	if c.Vague(epsilon) {
		high, low = c.Spread.Lo, c.Spread.Hi
	}
	if c.recalls {
		knownHigh, knownLow := c.recalled()
		high, low = max(high, knownHigh), min(low, knownLow)
	}
	if c.Astray && c.sharp {
		// Its step took away the benefit of the doubt.
		high, low = max(high, c.place().Hi), min(low, c.place().Lo)
	}
	return high, low
}

// recalled is Extent by earlier evidence alone.
func (c *Clock) recalled() (high, low int64) {
	return c.known.Lo + max(c.finest, 0), c.known.Hi + min(c.finest, 0)
}

// place returns the best range that is known for the clock less label time.
func (c *Clock) place() event.Range {
	if c.recalls {
		return c.known
	}
	return c.Spread
}

// Middle returns the middle of a range that is coarse, but no wider than epsilon.
// Against a fine clock it counts as the measurement.
func (c *Clock) Middle(epsilon int64) (int64, bool) {
	return c.Spread.Mid(), c.Coarse(epsilon) && !c.measuredLater() && bounds.Narrow(c.Spread, epsilon)
}

// Adrift reports whether the clock's own offset reaches more than epsilon from true time.
func (c *Clock) Adrift(epsilon int64) bool {
	r, reports := c.Reported()
	return reports && max(r.Hi, -r.Lo) > epsilon
}

// Unplaced reports whether the clock has no offset, and no measurement that could put it beside one that is adrift.
func (c *Clock) Unplaced(epsilon int64) bool {
	return c.n == c.measured && (c.n == 0 || c.Carried || c.Slewing || !bounds.Narrow(c.Spread, epsilon))
}

// Hedged reports whether the clock has only a useless offset.
func (c *Clock) Hedged(epsilon int64) bool {
	return c.measured == 0 && c.n > 0 && bounds.Useless(c.bounds[0].Range, epsilon)
}

// On returns the clock's bound on a reference, which is likely to have a given index.
func (c *Clock) On(ref uint64, likely int) (event.Range, bool) {
	if i := c.find(ref, likely); i >= 0 {
		return c.bounds[i].Range, true
	}
	return event.Range{}, false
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

// FarBehind reports whether the clock is measured to be over a second behind the cluster's time.
func (c *Clock) FarBehind() bool { return c.Measured() && c.Spread.Hi < -RewindStep }

// Firm returns the bounds that hold whatever clock they are compared with.
func (c *Clock) Firm() []event.Bound {
	if c.measured == 0 && c.trusted() {
		return c.bounds[:1]
	}
	return c.bounds[:c.measured]
}

// OnlyMeasured reports whether all that is known of the clock's events is their own bounds from the traffic.
func (c *Clock) OnlyMeasured() bool { return c.measured > 0 && c.n == c.measured && !c.Carried }

// HotLines returns where Compare reads, for prefetching.
func (c *Clock) HotLines() (counts, second, third prefetch.Address) {
	return prefetch.Of(&c.measured), prefetch.Of(&c.bounds[1]), prefetch.Of(&c.bounds[2])
}
