package groupskew

import (
	"math"
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
)

// references sums up a group's clocks on each reference that measured them. One of
// these may show skew that the first bounds, which give labels, are too wide for.
type references []reference

// reference holds how far some clock is certainly ahead of it, and how far some clock is behind.
type reference struct {
	id            uint64
	ahead, behind skyline.Skyline
	// latest and earliest are how far label time is ahead of it and behind it, by any frame that it dates.
	latest, earliest skyline.Skyline
}

// grainOf returns a mask for rounding outwards, which keeps the skylines of steady clocks flat.
func grainOf(epsilon int64) int64 { return int64(1)<<bits.Len64(uint64(epsilon/32)) - 1 }

func (rs *references) note(c *skew.Clock, from, to, epsilon int64) {
	grain := grainOf(epsilon)
	for _, b := range c.Measurements() {
		i := slices.IndexFunc(*rs, func(r reference) bool { return r.id == b.Ref })
		if i < 0 {
			i, *rs = len(*rs), append(*rs, reference{id: b.Ref})
		}
		(*rs)[i].ahead.Raise(from, to, b.Lo&^grain)
		(*rs)[i].behind.Raise(from, to, -(b.Hi | grain))
	}
}

// misdating takes in how a clock that has been noted was dated. It returns how far from its labels those of
// simultaneous events may lie, because the cluster's time moved between the arrivals of their frames.
func (rs references) misdating(c *skew.Clock, from, to, epsilon int64) int64 {
	if !c.MeasuredThen() || from >= to {
		return 0
	}
	first := c.Measurements()[0]
	r, wall := &rs[slices.IndexFunc(rs, func(r reference) bool { return r.id == first.Ref })], c.Wall()&^grainOf(epsilon)
	r.latest.Raise(from, to, wall)
	r.earliest.Raise(from, to, -wall)
	return max(r.latest.Highest(from, to-1)-wall, r.earliest.Highest(from, to-1)+wall)
}

// skewedAt reports whether any reference shows skew at t, and until when that stays so at least.
func (rs references) skewedAt(t, epsilon int64) (skewed bool, until int64) {
	until = math.MaxInt64
	for _, r := range rs {
		high, highUntil := r.ahead.At(t)
		low, lowUntil := r.behind.At(t)
		skewed, until = skewed || high+low > epsilon, min(until, highUntil, lowUntil)
	}
	return skewed, until
}

func (rs *references) forget(t int64) {
	for i := range *rs {
		(*rs)[i].ahead.Forget(t)
		(*rs)[i].behind.Forget(t)
		(*rs)[i].latest.Forget(t)
		(*rs)[i].earliest.Forget(t)
	}
	*rs = slices.DeleteFunc(*rs, func(r reference) bool { return len(r.ahead) <= 1 })
}

func (rs *references) visit(c *serial.Codec) {
	serial.Slice(c, (*[]reference)(rs), func(r *reference) {
		serial.Ints(c, &r.id)
		r.ahead.Visit(c)
		if r.behind.Visit(c); c.Since(22) {
			r.latest.Visit(c)
			r.earliest.Visit(c)
		}
	})
}
