package skew

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// excursion follows a clock's slow moves, once a fine measurement has put it far from label time. If it comes
// back slowly, label time may only have drifted towards it, and away from a partner whose path hides that.
type excursion struct {
	moves
	// least and most bound the sums of slow moves so far. outAt is the label of the last such measurement, or 0.
	least, most, outAt int64
}

// note takes in a fine measurement. slewed is how much of it is from slews of label time.
func (x *excursion) note(r event.Range, label, slewed, epsilon int64) {
	isOut := bounds.Abs(r.Mid()) > epsilon/2
	if !isOut && x.outAt == 0 {
		return
	}
	now := moves{place: bounds.Moved(r, -slewed), label: label}
	if x.outAt == 0 {
		x.moves = now
	}
	x.take(now, epsilon)
	x.least, x.most = min(x.least, x.slow), max(x.most, x.slow)
	if isOut {
		x.outAt = label
	}
}

// describe completes a clock that is at a place.
func (x *excursion) describe(c *Clock, place, epsilon int64) {
	var returned int64
	if rose := x.slow - x.least; place-rose < -epsilon/2 {
		returned = rose
	}
	if fell := x.most - x.slow; place+fell > epsilon/2 && fell > returned {
		returned = -fell
	}
	if c.crept = grains(x.slow); bounds.Abs(returned) > epsilon/10 {
		c.returned, c.outAt = grains(returned), x.outAt
	}
}

func (x *excursion) visit(c *serial.Codec, like event.Range, time int64) {
	bounds.Visit(c, &x.place, like)
	serial.Near(c, &x.label, time)
	serial.Near(c, &x.outAt, time)
	serial.Ints(c, &x.slow, &x.least, &x.most)
}

// BeforeReturn is Spread without the slow moves that have brought the clock nearer to label time.
func (c *Clock) BeforeReturn() event.Range {
	return bounds.Moved(c.Spread, -int64(c.returned)*event.ArrivalGrain)
}

// Haunts returns the range of the clock's present place, and of those from which it has drifted there.
func (c *Clock) Haunts() event.Range {
	now, drifted, returned := c.place().Mid(), int64(c.drifted)*event.ArrivalGrain, int64(c.returned)*event.ArrivalGrain
	return event.Range{Lo: now - max(drifted, returned, -c.finest, 0), Hi: now - min(drifted, returned, -c.finest, 0)}
}

// Blurred reports whether the clock is known from a finer measurement than its newest.
func (c *Clock) Blurred() bool { return c.knownAt != 0 }

// Blurs sums up a group's clocks, so that only a few members need be asked what ShownBefore says of their pairs.
type Blurs struct {
	// first is the earliest label after which a clock near label time blurred, and outAt the latest of any clock. Either may be 0.
	first, outAt int64
}

// Include adds a clock.
func (b *Blurs) Include(c *Clock) {
	if c.knownAt != 0 && !c.outdated && (b.first == 0 || c.knownAt < b.first) {
		b.first = c.knownAt
	}
	if c.outAt > b.outAt {
		b.outAt = c.outAt
	}
}

// MayHideSkew reports whether earlier measurements may have shown skew between a clock and one that is included.
func (b *Blurs) MayHideSkew(c *Clock) bool {
	return c.hides(b.outAt) || b.first != 0 && b.first <= c.outAt
}

// Visit saves or restores it.
func (b *Blurs) Visit(c *serial.Codec) { serial.Ints(c, &b.first, &b.outAt) }
