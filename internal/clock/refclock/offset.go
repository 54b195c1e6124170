package refclock

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// estimateSlack is how far the middle of the bounds moves before the estimate follows.
	estimateSlack = int64(8 * time.Microsecond)
	// Wide bounds mostly come from a delay in one direction, which puts their middle far out.
	// So a guess outlasts this many probes that leave them wide, and a measurement that many.
	guessLife, measurementLife = 100, 3000
)

// exchange is one probe: when it left and came back by this node's clock, and
// when it arrived and was answered by the peer's.
type exchange struct {
	left, arrived, answered, returned int64
}

// offset bounds a peer's clock minus this node's, from the quickest recent trip
// in each direction. All its times are on this node's clock.
type offset struct {
	lo, loAt int64
	hi, hiAt int64
	// heardAt is when the newest answered probe left.
	heardAt int64
	// estimate is a steady value within the bounds, for labels only. life is the
	// number of probes for which wide bounds move it no further than they must.
	estimate int64
	life     int
}

func newOffset(x exchange) offset {
	o := offset{lo: x.answered - x.returned - tick, loAt: x.returned, hi: x.arrived - x.left + tick, hiAt: x.left, heardAt: x.left}
	o.estimate = event.Range{Lo: o.lo, Hi: o.hi}.Mid()
	return o
}

func (o *offset) bounds(now int64, drift Drift) event.Range {
	return event.Range{Lo: o.lo - drift.gain(now-o.loAt), Hi: o.hi + drift.gain(now-o.hiAt)}
}

// reckon updates the estimate after a probe. Bounds up to the width fine are a measurement.
func (o *offset) reckon(bounds event.Range, fine int64) {
	nearest := min(max(o.estimate, bounds.Lo), bounds.Hi)
	switch {
	case bounds.Width() <= fine:
		o.life = measurementLife
	case o.life > 0 && max(nearest-o.estimate, o.estimate-nearest) < bounds.Width()/2:
		// After a delay in one direction the truth is at one end, so a good guess may just miss.
		o.estimate, o.life = nearest, o.life-1
		return
	default:
		o.life = 0
	}
	if mid := bounds.Mid(); max(mid-o.estimate, o.estimate-mid) > estimateSlack {
		o.estimate = mid
	}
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
		o.hi, o.hiAt = fresh.hi, fresh.hiAt
	}
	o.heardAt = fresh.heardAt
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
