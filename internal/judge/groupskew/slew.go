package groupskew

import (
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
)

// extents sums up where some clocks are believed to stand.
type extents struct {
	// ahead and behind are how far any is, each way.
	ahead, behind skyline.Skyline
	// midAhead and midBehind are for the middles of coarse ranges, which count
	// against ahead and behind but not against each other.
	midAhead, midBehind skyline.Skyline
}

func (x *extents) raise(from, to, high, low int64) {
	x.ahead.Raise(from, to, high)
	x.behind.Raise(from, to, -low)
}

// noteMiddle takes in a clock's, against a time that is so far behind label time.
func (x *extents) noteMiddle(c *skew.Clock, by, from, to, epsilon int64) {
	if mid, ok := c.Middle(epsilon); ok {
		x.midAhead.Raise(from, to, mid+by)
		x.midBehind.Raise(from, to, -mid-by)
	}
}

// apartAt returns how far apart some two are at t, and until when that stays so at least.
func (x *extents) apartAt(t int64) (apart, until int64) {
	high, highUntil := x.ahead.At(t)
	low, lowUntil := x.behind.At(t)
	midHigh, midHighUntil := x.midAhead.At(t)
	midLow, midLowUntil := x.midBehind.At(t)
	return max(high+low, midHigh+low, high+midLow), min(highUntil, lowUntil, midHighUntil, midLowUntil)
}

// inSlew sums up the clocks against their first reference while label time slews. Against
// that time, two right clocks seem apart by a twelfth of the time between their frames.
type inSlew struct {
	extents
	// highRef and lowRef are the extremes of those references' names. others is raised where some clock has none.
	highRef, lowRef, others skyline.Skyline
}

func (s *inSlew) note(c *skew.Clock, from, to, epsilon int64) {
	for each := c; each != nil; each = each.Then() {
		if _, reports := each.Reported(); !each.Slewing || reports || !each.MeasuredThen() {
			s.others.Raise(from, to, 0)
			return
		}
		first := each.Measurements()[0]
		high, low := each.OwnExtent(epsilon)
		wall := each.Wall()
		if s.raise(from, to, high+wall, low+wall); each == c {
			s.noteMiddle(c, wall, from, to, epsilon)
		}
		s.highRef.Raise(from, to, int64(first.Ref))
		s.lowRef.Raise(from, to, -int64(first.Ref))
	}
}

// holdsAll reports whether all the clocks at t are summed up, on one reference, and until when that stays so at least.
func (s *inSlew) holdsAll(t int64) (all bool, until int64) {
	high, highUntil := s.highRef.At(t)
	if high == skyline.Ground {
		return false, highUntil
	}
	low, lowUntil := s.lowRef.At(t)
	others, othersUntil := s.others.At(t)
	return high == -low && others == skyline.Ground, min(highUntil, lowUntil, othersUntil)
}

func (s *inSlew) skylines() []*skyline.Skyline {
	return []*skyline.Skyline{&s.ahead, &s.behind, &s.midAhead, &s.midBehind, &s.highRef, &s.lowRef, &s.others}
}
