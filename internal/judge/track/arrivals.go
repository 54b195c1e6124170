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
	// supposed is when the clock was taken to have gone back, on evidence that has an innocent
	// explanation too, or 0.
	supposed int64
	// shown says that reported steps took the lead past its best, so that they undid no drift.
	shown bool
	path  path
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
// guessed says that the steps were not all reported.
func (a *arrivals) mended(reading, arrived, stepped int64, guessed bool, epsilon int64) bool {
	lead, least := clampOffset(reading-arrived), leastLeap(epsilon)
	if arrived == 0 || a.last == 0 {
		return false
	}
	level, followed := a.lead, !guessed && abs(stepped) <= least
	if followed {
		// The best lead is the surer yardstick, unless the delay has clearly changed in a way that could hide the step.
		if now := a.path.expected(lead, arrived, epsilon); now < a.lead-epsilon || stepped < 0 && now > a.lead+epsilon {
			level = now
		}
	}
	if stepped < 0 {
		// A delay only lowers the lead, so a high one proves that the step no longer stands. One
		// that is merely as good as before does not, since the frames before may have been late.
		disproved := lead > stepped/2
		return abs(lead) <= epsilon ||
			(disproved || a.supposed != 0) && a.caughtUp(lead, epsilon) ||
			disproved && a.supposed != 0 && arrived-a.supposed <= least ||
			followed && a.lead >= -least && lead >= level-epsilon
	}
	// Once a step has shown, a lead that falls again may only be a growing backlog.
	if a.shown = followed && (a.shown || lead > a.lead+epsilon); a.shown {
		return false
	}
	// A delay can hide a fast clock, but hardly by just the size of the step, and for long.
	prompt := event.Range{Lo: level - epsilon/2, Hi: level + epsilon/2}
	switch {
	case level != a.lead:
		// Drift around the change of delay was taken for part of it.
		prompt.Hi = max(prompt.Hi, level+min(stepped/3, epsilon))
	case stepped <= least:
	case a.lead == 0:
		// It began or crept ahead, so its usual delay is not known.
		prompt = event.Range{Lo: -least, Hi: epsilon}
	default:
		prompt = event.Range{Lo: level - epsilon, Hi: max(level, 0) + epsilon}
	}
	switch {
	case lead < max(a.lead, 0)-least || lead > prompt.Hi:
		a.punctual = 0
		return false
	case lead < prompt.Lo:
		return false
	case a.punctual == 0:
		a.punctual = arrived
	}
	return arrived-a.punctual > least
}

// caughtUp reports whether a lead is nearly the best so far, or shows that a fast clock was put right.
func (a *arrivals) caughtUp(lead, within int64) bool {
	least := leastLeap(within)
	return a.lead >= -least && lead >= a.lead-within || abs(lead) <= max(within, min(a.lead/2, least))
}

// note takes in the last reading of a frame, less the steps forward that are known.
func (a *arrivals) note(reading, arrived int64, astray bool, epsilon int64) {
	lead, least := reading-arrived, leastLeap(epsilon)
	if !astray {
		if a.last == 0 || lead > a.lead || a.lead > least && abs(lead) <= least {
			a.lead = lead
		}
		a.punctual, a.supposed, a.shown = 0, 0, false
	}
	a.last = arrived
}

// forgetPath takes the delay to be the least so far, for a clock whose moves are not all known.
func (a *arrivals) forgetPath() {
	lead := clampOffset(a.lead)
	a.path = path{level: lead, recent: lead, low: lead, top: lead, best: [3]int64{lead, lead, lead}, opened: a.last - pathWindow}
}

func (a *arrivals) visit(c *serial.Codec, time int64) {
	timed := a.last != 0
	if c.Bools(&timed, &a.shown); timed {
		serial.Near(c, &a.last, time)
		serial.Ints(c, &a.lead, &a.punctual, &a.supposed)
		a.path.visit(c, a.lead, a.last)
	}
}
