package track

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// arrivals compares a clock that nothing measures with the times at which its frames reached
// a node. The reading less that time is the clock's lead. A delay lowers it by any amount, and
// the cluster's own clock may be wrong, so a lead says little: only a rise counts.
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

// ceiling returns the latest reading that a frame can have without a leap.
func (a *arrivals) ceiling(arrived, epsilon int64) int64 {
	if arrived == 0 || a.last == 0 {
		return math.MaxInt64
	}
	return min(arrived+max(a.lead, 0), math.MaxInt64/2) + leastLeap(epsilon)
}

// leap returns how far the clock has leapt, or 0. gap is the time since its previous reading.
func (a *arrivals) leap(reading, gap, arrived, epsilon int64) int64 {
	ceiling, least := a.ceiling(arrived, epsilon), leastLeap(epsilon)
	if a.last == 0 && gap > least && reading-gap <= arrived+least && reading > arrived+least {
		// The first frame itself leaps past its arrival.
		return gap
	}
	if reading <= ceiling {
		return 0
	}
	rise := reading - ceiling + least
	// If the cluster's time went back, or never agreed with this clock, the readings must show the leap.
	if suspect := a.last-arrived > least/2 || a.lead > least; suspect && gap <= max(least, rise-least) {
		return 0
	}
	// All of the gap is put down to the leap, so that no label is too late.
	return max(gap, rise)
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
	// A delay can hide a fast clock, but not by the same amount for long.
	if stepped <= least || lead > max(a.lead, 0)+epsilon || lead < max(a.lead, 0)-least {
		a.punctual = 0
	} else if a.punctual == 0 {
		a.punctual = arrived
	}
	return a.punctual != 0 && arrived-a.punctual > least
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
