package refclock

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// exchange is one probe: when it left and came back by this node's clock, and
// when it arrived and was answered by the peer's.
type exchange struct {
	left, arrived, answered, returned int64
}

// instant reports whether the probe took no time by this node's clock, though that is fine enough to time one.
func (x exchange) instant() bool { return x.returned == x.left && tick < int64(time.Microsecond) }

// offset bounds a peer's clock minus this node's, from the quickest recent trip
// in each direction. All its times are on this node's clock.
type offset struct {
	lo, loAt int64
	hi, hiAt int64
	// heardAt is when the newest answered probe left.
	heardAt int64
	// late is how much longer than hi allows that probe took to arrive.
	late int64
	// roundTrip is that of the probe that gave hi, or of the one before if that is longer, since a
	// pause shortens the one that it falls in. newestTrip is that of the newest.
	roundTrip, newestTrip int64
	past                  pastHighs
}

func newOffset(x exchange) offset {
	trip := x.returned - x.left - (x.answered - x.arrived)
	return offset{lo: x.answered - x.returned - tick, loAt: x.returned, hi: x.arrived - x.left + tick, hiAt: x.left, heardAt: x.left,
		roundTrip: trip, newestTrip: trip}
}

func (o *offset) bounds(now int64, drift Drift) event.Range {
	return event.Range{Lo: o.lo - drift.gain(now-o.loAt), Hi: o.hi + drift.gain(now-o.hiAt)}
}

// lag says which of two clocks lost more time than the drift limit allows.
type lag int

const (
	neitherLags lag = iota
	peerLags
	selfLags
)

// add takes in a probe. If that contradicts the earlier ones, it replaces them.
func (o *offset) add(x exchange, drift Drift) lag {
	fresh := newOffset(x)
	if who := o.contradicts(&fresh, drift); who != neitherLags {
		*o = fresh
		return who
	}
	old, now := o.bounds(x.returned, drift), fresh.bounds(x.returned, drift)
	if now.Lo >= old.Lo {
		o.lo, o.loAt = fresh.lo, fresh.loAt
	}
	if now.Hi <= old.Hi {
		o.hi, o.hiAt, o.past = fresh.hi, fresh.hiAt, o.past.with(pastHigh{old.Hi, x.left})
		o.roundTrip = max(fresh.roundTrip, o.newestTrip)
	}
	o.heardAt, o.late, o.newestTrip = fresh.heardAt, max(now.Hi-old.Hi, 0), fresh.newestTrip
	return neitherLags
}

func (o *offset) contradicts(fresh *offset, drift Drift) lag {
	switch {
	case fresh.lo > o.bounds(fresh.loAt, drift).Hi:
		return selfLags
	case fresh.hi < o.bounds(fresh.hiAt, drift).Lo:
		return peerLags
	default:
		return neitherLags
	}
}
