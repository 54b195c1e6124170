package track

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// arrivals compares a clock that nothing measures with the times at which its frames reached
// a node. The reading less that time is the clock's lead. A delay lowers it by any amount, and
// the cluster's own clock may be a little wrong, so only a lead of over leastLeap accuses a clock by itself.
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
	// brief is when the clock made an unreported jump that may well have left it right, or 0.
	// slowed is how much longer than ever frames had come to take by then.
	brief, slowed int64
	path          path
}

// Lead says how clocks stand against the cluster's time, in units of event.ArrivalGrain. A frame that
// arrives before its last reading proves that its clock is ahead. So may all be, if that time is
// slow. But then the others' frames show it too, unless their delay hides more than half of it.
type Lead struct {
	// shown is how far some clock has lately proved to be ahead, if that is over epsilon.
	// allowed is how far every clock may be ahead.
	shown, allowed int32
}

func grains(ns int64) int32 {
	return int32(min(max(ns/event.ArrivalGrain, -math.MaxInt32), math.MaxInt32))
}

// Shown returns how far a clock has proved to be ahead, or 0.
func (l Lead) Shown() int64 { return int64(l.shown) * event.ArrivalGrain }

// Allowed returns how far the clocks may be ahead.
func (l Lead) Allowed() int64 { return (int64(l.allowed) + 1) * event.ArrivalGrain }

func (l Lead) join(o Lead) Lead { return Lead{max(l.shown, o.shown), min(l.allowed, o.allowed)} }

// outruns reports whether a clock of l is more than epsilon ahead of one of o.
func (l Lead) outruns(o Lead, epsilon int64) bool {
	return l.shown != 0 && l.Shown()-o.Allowed() > epsilon
}

func (l *Lead) visit(c *serial.Codec) { serial.Ints(c, &l.shown, &l.allowed) }

// leadWith returns the Lead of a frame that has not been noted yet. A greater one than leastLeap is
// either a leap, or shows that the cluster's time went back.
func (a *arrivals) leadWith(lead, epsilon int64) Lead {
	l := Lead{allowed: grains(2 * max(lead, clampOffset(a.lead), 0))}
	if recent := max(lead, a.path.best[0], a.path.best[1], a.path.best[2]); recent > epsilon && recent <= leastLeap(epsilon) {
		l.shown = grains(recent)
	}
	return l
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
			(disproved || a.supposed != 0 || a.brief != 0) && a.caughtUp(lead, epsilon) ||
			disproved && a.supposed != 0 && arrived-a.supposed <= least ||
			followed && a.lead >= -least && lead >= level-epsilon ||
			guessed && (disproved || a.brief != 0) && a.resumes(lead, arrived, disproved, epsilon)
	}
	// Once a step has shown, a lead that falls again may only be a growing backlog.
	if a.shown = followed && (a.shown || lead > a.lead+epsilon); a.shown {
		return false
	}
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
	return a.stays(lead, arrived, prompt, epsilon)
}

// resumes reports whether the lead is what it was before the clock's jumps, on a path that had slowed.
// Unless the step is disproved, it must be so at once: a later rise may be the end of a backlog.
func (a *arrivals) resumes(lead, arrived int64, disproved bool, epsilon int64) bool {
	if level := a.lead - a.slowed; a.slowed > epsilon && (disproved || a.punctual != 0 || arrived-a.brief < pathWindow) {
		return a.stays(lead, arrived, event.Range{Lo: level - epsilon/2, Hi: level + epsilon}, epsilon)
	}
	return false
}

// stays reports whether the best leads have been prompt for long. A change of delay can hide a
// step, but hardly by just its size.
func (a *arrivals) stays(lead, arrived int64, prompt event.Range, epsilon int64) bool {
	least := leastLeap(epsilon)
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

// noteSlowing is called at an unreported jump, with the best lead since the last. Leads are not compared
// across a jump, at which the delay is taken not to change.
func (a *arrivals) noteSlowing(best int64) {
	a.punctual, a.slowed = 0, clampOffset(a.slowed+max(clampOffset(best)-max(a.path.best[0], a.path.best[1]), 0))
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
		a.punctual, a.supposed, a.brief, a.slowed, a.shown = 0, 0, 0, 0, false
	}
	a.last = arrived
}

// forgetPath takes the delay to be the least so far, for a clock whose moves are not all known.
func (a *arrivals) forgetPath() { a.path.restart(clampOffset(a.lead), a.last-pathWindow) }

func (a *arrivals) visit(c *serial.Codec, time int64) {
	timed := a.last != 0
	if c.Bools(&timed, &a.shown); timed {
		serial.Near(c, &a.last, time)
		serial.Ints(c, &a.lead, &a.punctual, &a.supposed, &a.brief, &a.slowed)
		a.path.visit(c, a.lead, a.last)
	}
}
