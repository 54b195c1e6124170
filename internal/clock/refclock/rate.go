package refclock

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A steady clock that runs too fast leaves bounds as wide as the time between replies, which would hide any skew.
// If it gains evenly on the process's wall clock, that can be followed up to the trip of the batch instead.

const (
	// A rate is taken over at least rateOver, and is even if it repeats to one part in rateParts.
	rateOver  = int64(2 * time.Millisecond)
	rateParts = 8
)

// steadyRate follows how a process's wall clock runs against its steady one.
type steadyRate struct {
	// epoch was the first minus the second at the instant at. It had then been gaining so many parts in a million.
	epoch, at, ppm int64
	// even says that the rate before was alike.
	even bool
}

// gainUntil takes in a frame, and returns how much its epoch gains until an instant. It reports whether the wall clock loses evenly.
func (r *steadyRate) gainUntil(e *Evidence, instant int64, drift Drift) (gained int64, even bool) {
	now := steadyRate{epoch: e.Epoch.Mid(), at: e.First + e.Span/2, ppm: r.ppm}
	if abs(now.at-r.at) >= rateOver {
		now.ppm = int64(min(max(float64(now.epoch-r.epoch)/float64(now.at-r.at), -1), 1) * 1e6)
		r.epoch, r.at, r.ppm, r.even = now.epoch, now.at, now.ppm, abs(now.ppm-r.ppm) <= -now.ppm/rateParts
	}
	rate := float64(r.ppm) / 1e6
	return int64(rate * float64(instant-now.at)), r.even && -1 < rate && rate < -float64(drift)
}

// carriedAtRate is carried for a frame whose epoch has gained so much by the newest trip.
func (p *Path) carriedAtRate(gained int64) event.Range {
	trip, doubt := p.newestTrip(), abs(gained)/rateParts
	return event.Range{Lo: trip.Lo + gained - doubt, Hi: trip.Hi + gained + doubt}
}
