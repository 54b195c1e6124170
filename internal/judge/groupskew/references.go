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
	}
	*rs = slices.DeleteFunc(*rs, func(r reference) bool { return len(r.ahead) <= 1 })
}

func (rs *references) visit(c *serial.Codec) {
	serial.Slice(c, (*[]reference)(rs), func(r *reference) {
		serial.Ints(c, &r.id)
		r.ahead.Visit(c)
		r.behind.Visit(c)
	})
}
