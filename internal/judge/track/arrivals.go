package track

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// arrivals compares a clock that nothing measures with the times at which its frames reached
// a node. The reading less that time is the clock's lead. A delay lowers it by any amount, and
// the cluster's own clock may be a little wrong, so only a lead of over leastLeap accuses a clock.
type arrivals struct {
	// last is when the newest frame arrived, or 0.
	last int64
	// lead is the greatest that the clock had while it was not astray.
	lead int64
	// punctual is since when the frames of a clock that is astray have shown no more, or 0.
	punctual int64
}

// leastLeap is the rise that can be put down neither to nodes' disagreeing on the cluster's
// wall time, nor to a change in which of them gives it.
func leastLeap(epsilon int64) int64 { return max(int64(time.Second), min(2*epsilon, math.MaxInt64/8)) }

// ceiling returns the latest label that an event can have without a leap. It allows for a
// lead only if the cluster's time was seen to go back, so a clock cannot raise it bit by bit.
func (a *arrivals) ceiling(arrived, epsilon int64) int64 {
	if arrived == 0 {
		return math.MaxInt64
	}
	least := leastLeap(epsilon)
	if a.lead > least {
		arrived += a.lead
	}
	return min(arrived, math.MaxInt64/2) + least
}

// leap returns how far the clock has leapt, or 0. gap is the time since its previous reading.
func (a *arrivals) leap(reading, gap, arrived, epsilon int64) int64 {
	ceiling, least := a.ceiling(arrived, epsilon), leastLeap(epsilon)
	if reading <= ceiling {
		return 0
	}
	rise := reading - ceiling + least
	if gap <= max(least, rise-least) {
		// The readings show no such leap. Either the cluster's time went back, or
		// the clock has crept ahead, and its earlier leads were part of that.
		if a.last-arrived > least/2 || a.lead > least {
			return 0
		}
		a.lead = min(a.lead, 0)
	}
	// All of the gap is put down to the leap, so that no label is too late.
	return max(gap, rise)
}

// left returns what remains of a leap after a step back, if the lead is not what it was before.
// A clock that began ahead has no earlier lead, and so cannot be shown to have gone too far.
func (a *arrivals) left(reading, arrived, epsilon int64) int64 {
	if lead := reading - arrived; lead > max(a.lead, 0)+epsilon || a.lead != 0 && lead < a.lead-epsilon {
		return clampOffset(lead - a.lead)
	}
	return 0
}

// mended reports whether a frame's last reading shows that a clock which stepped is right again.
func (a *arrivals) mended(reading, arrived, stepped, epsilon int64) bool {
	lead, least := reading-arrived, leastLeap(epsilon)
	if arrived == 0 || a.last == 0 {
		return false
	}
	if stepped < 0 {
		// It is back where it was, or the step put a fast clock right.
		return a.lead >= -least && lead >= a.lead-epsilon || abs(lead) <= max(epsilon, min(a.lead/2, least))
	}
	// A delay can hide a fast clock, but not by the same amount for long. A small step is
	// within the usual delays, so frames must also be as prompt as they ever were.
	prompt := event.Range{Lo: max(a.lead, 0) - least, Hi: max(a.lead, 0) + epsilon}
	late := lead < prompt.Lo
	if stepped <= least {
		prompt = event.Range{Lo: a.lead - epsilon/2, Hi: a.lead + epsilon/2}
	}
	switch {
	case late || lead > prompt.Hi:
		a.punctual = 0
		return false
	case lead < prompt.Lo:
		return false
	case a.punctual == 0:
		a.punctual = arrived
	}
	return arrived-a.punctual > least
}

// note takes in the last reading of a frame.
func (a *arrivals) note(reading, arrived int64, astray bool, epsilon int64) {
	if arrived == 0 {
		return
	}
	lead, least := reading-arrived, leastLeap(epsilon)
	if !astray {
		if a.last == 0 || lead > a.lead || a.lead > least && abs(lead) <= least {
			a.lead = lead
		}
		a.punctual = 0
	}
	a.last = arrived
}

func (a *arrivals) visit(c *serial.Codec, time int64) {
	timed := a.last != 0
	if c.Bools(&timed); timed {
		serial.Near(c, &a.last, time)
		serial.Ints(c, &a.lead, &a.punctual)
	}
}
