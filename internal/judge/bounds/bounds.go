// Package bounds is the interval arithmetic of clock offsets. A range holds one clock less another, or less a
// reference, in nanoseconds. Besides moving and combining ranges, it has each test of a range against epsilon.
package bounds

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Abs returns the size of an offset.
func Abs(n int64) int64 { return max(n, -n) }

// Clamp limits an offset, so that the sum of two cannot overflow.
func Clamp(offset int64) int64 { return min(max(offset, -event.MaxTime/2), event.MaxTime/2) }

// Moved returns r with both ends raised.
func Moved(r event.Range, by int64) event.Range {
	return event.Range{Lo: Clamp(r.Lo + by), Hi: Clamp(r.Hi + by)}
}

// Widen makes r hold all from lo to hi too.
func Widen(r *event.Range, lo, hi int64) { r.Lo, r.Hi = min(r.Lo, lo), max(r.Hi, hi) }

// Narrowed returns a place with the width of r, if that is less.
func Narrowed(place, r event.Range) event.Range {
	if r.Width() >= place.Width() {
		return place
	}
	return Moved(r, max(place.Lo-r.Lo, 0)+min(place.Hi-r.Hi, 0))
}

// Difference returns the range of a minus b.
func Difference(a, b event.Range) event.Range { return event.Range{Lo: a.Lo - b.Hi, Hi: a.Hi - b.Lo} }

// Overlap reports whether two ranges share a value.
func Overlap(a, b event.Range) bool { return a.Lo <= b.Hi && b.Lo <= a.Hi }

// Shortfall returns the least move that brings a place into r.
func Shortfall(place, r event.Range) int64 { return max(r.Lo-place.Hi, 0) + min(r.Hi-place.Lo, 0) }

// Fall returns how far both ends of a range have fallen. A frame that was held up moves only one that way.
func Fall(from, to event.Range) int64 { return min(from.Lo-to.Lo, from.Hi-to.Hi) }

// Narrow reports whether a range is no wider than epsilon.
func Narrow(r event.Range, epsilon int64) bool { return uint64(r.Width()) <= uint64(epsilon) }

// Beyond reports whether all of a range is further than epsilon from zero.
func Beyond(r event.Range, epsilon int64) bool { return r.Lo > epsilon || r.Hi < -epsilon }

// Confirms reports whether a range for two clocks' difference rules out skew.
func Confirms(r event.Range, epsilon int64) bool {
	return -epsilon <= r.Lo && r.Hi <= epsilon && Narrow(r, epsilon)
}

// ShowsSkew reports whether a range for two clocks' difference counts as more than epsilon.
func ShowsSkew(r event.Range, epsilon int64) bool {
	return Beyond(r, epsilon) || Narrow(r, epsilon) && Abs(r.Mid()) > epsilon
}

// Out reports whether a range puts a clock over half of epsilon from label time.
// Of two clocks that are skewed, one is.
func Out(r event.Range, epsilon int64) bool { return r.Lo > epsilon/2 || r.Hi < -epsilon/2 }

// AsGood reports whether a measurement is about as narrow as a usual one.
func AsGood(width, usual, epsilon int64) bool {
	return width <= max(epsilon, usual+max(epsilon/2, usual/4))
}

// Useless reports whether a reported offset cannot put its clock within epsilon of any other.
func Useless(r event.Range, epsilon int64) bool {
	return !Narrow(r, epsilon) && (r.Hi > epsilon || r.Lo < -epsilon)
}

// Visit saves or restores a range, which is likely to resemble another.
func Visit(c *serial.Codec, r *event.Range, like event.Range) {
	serial.Near(c, &r.Lo, like.Lo)
	serial.Near(c, &r.Hi, like.Hi)
}
