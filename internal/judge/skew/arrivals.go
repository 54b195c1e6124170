package skew

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// arrivals compares a clock that nothing measures with the times at which its frames reached
// a node. The reading less that time is the clock's lead. A delay lowers it by any amount, and
// the cluster's own clock may be a little wrong, so only a lead of over LeastLeap accuses a clock by itself.
type arrivals struct {
	// last is when the newest frame arrived, or 0.
	last int64
	// slewingAt is when the newest frame of any kind arrived, if the cluster's time then slewed, or 0.
	// That time is wrong meanwhile, so a lead of about nothing shows no clock to be right.
	slewingAt int64
	// lead is the greatest that the clock had while it was not astray.
	lead int64
	// punctual holds the frames of a clock that is astray, since they have shown no more.
	punctual pace
	ahead    ahead
	// supposed is when the clock was taken to have gone back, on evidence that has an innocent
	// explanation too, or 0.
	supposed int64
	// shown says that reported steps took the lead past its best, so that they undid no drift.
	shown bool
	// brief is when the clock made an unreported jump that may well have left it right, or 0.
	// slowed is how much longer than ever frames had come to take by then.
	brief, slowed int64
	// lone says that the jump was a single old reading. resumed says that a frame soon after had the lead from before it.
	lone, resumed bool
	path          path
}

// describe gives a clock its Lead, by a frame that has not been noted yet.
func (a *arrivals) describe(c *Clock, lead, arrived, epsilon int64) {
	next := *a
	next.prove(lead, arrived, epsilon)
	shown := next.ahead.during(lead, epsilon)
	// A lead excuses others only while it stands. No proof is kept of one that may be the cluster's doing.
	standing := lead
	if shown > 0 {
		standing = max(lead, shown)
	}
	if a.wentBack(arrived, epsilon) {
		standing = max(standing, bounds.Clamp(a.lead))
	}
	own, _ := c.Reported()
	beyond := max(standing-bounds.Clamp(own.Hi), 0)
	if c.lead = (Lead{grains(shown), grains(bounds.Clamp(own.Hi) + 2*bounds.Clamp(beyond))}); c.n > 0 {
		c.overrun = grains(beyond)
	}
}

// prove takes a lead as proof that the clock is ahead, unless it may be all the cluster's doing.
func (a *arrivals) prove(lead, arrived, epsilon int64) {
	if lead <= LeastLeap(epsilon) || !a.wentBack(arrived, epsilon) {
		a.ahead.prove(lead, a.lead)
	}
}

// wentBack reports whether the cluster's time has been seen to go back by about LeastLeap or more.
func (a *arrivals) wentBack(arrived, epsilon int64) bool {
	return a.last-arrived > LeastLeap(epsilon)/2 || a.lead > LeastLeap(epsilon)
}

// LeastLeap is the rise that can be put down neither to nodes' disagreeing on the cluster's
// wall time, nor to a change in which of them gives it.
func LeastLeap(epsilon int64) int64 { return max(int64(time.Second), min(2*epsilon, math.MaxInt64/8)) }

// ceiling returns the latest label that an event can have without a leap. It allows for a
// lead only if the cluster's time was seen to go back, so a clock cannot raise it bit by bit.
func (a *arrivals) ceiling(arrived, epsilon int64) int64 {
	if arrived == 0 {
		return math.MaxInt64
	}
	least := LeastLeap(epsilon)
	if a.lead > least {
		arrived += a.lead
	}
	return min(arrived, math.MaxInt64/2) + least
}

// leap returns how far the clock has leapt, or 0. gap is the time since its previous reading.
func (a *arrivals) leap(reading, gap, arrived, epsilon int64) int64 {
	ceiling, least := a.ceiling(arrived, epsilon), LeastLeap(epsilon)
	if reading <= ceiling {
		return 0
	}
	rise := reading - ceiling + least
	if gap <= max(least, rise-least) {
		// The readings show no such leap. Either the cluster's time went back, or
		// the clock has crept ahead, and its earlier leads were part of that.
		if a.wentBack(arrived, epsilon) {
			return 0
		}
		a.lead = min(a.lead, 0)
	}
	// All of the gap is put down to the leap, so that no label is too late.
	return max(gap, rise)
}

// left returns what remains of a leap after a step back, if the lead is not what it was before.
// A clock that began ahead has no earlier lead, and is left to the proof that it is ahead.
func (a *arrivals) left(reading, arrived, epsilon int64) int64 {
	if lead := reading - arrived; a.lead != 0 && (lead > max(a.lead, 0)+epsilon || lead < a.lead-epsilon) {
		return bounds.Clamp(lead - a.lead)
	}
	return 0
}

// mended reports whether a frame's last reading shows that a clock which stepped is right again.
// guessed says that the steps were not all reported. known is the error that was taken out of the leads before them.
func (a *arrivals) mended(reading, arrived, stepped, known int64, guessed, revised bool, epsilon int64) bool {
	lead, least := bounds.Clamp(reading-arrived), LeastLeap(epsilon)
	if arrived == 0 || a.last == 0 {
		return false
	}
	level, followed := a.lead, !guessed && bounds.Abs(stepped) <= least
	if followed {
		level = a.yardstick(lead, arrived, stepped, epsilon)
	}
	if stepped < 0 {
		regains := func() bool { return followed && a.lead >= -least && a.regains(lead, arrived, level, epsilon) }
		if a.slewingAt != 0 {
			return regains()
		}
		if lead > epsilon {
			// A lead that it had all along makes up for no step. With just that lead, it is back in its place.
			if lead = bounds.Clamp(lead - max(known, 0)); bounds.Abs(lead) <= epsilon/2 {
				return true
			}
		}
		// A delay only lowers the lead, so a high one proves that the step no longer stands. One
		// that is merely as good as before does not, since the frames before may have been late.
		disproved := lead > stepped/2
		// Where the step had an innocent explanation, that is enough, if the cluster's time being slow does not account for it.
		innocent := a.supposed != 0 && arrived-a.supposed <= least || a.lone && arrived-a.brief <= least
		return bounds.Abs(lead) <= epsilon && a.putRight(lead, -stepped, epsilon) ||
			(disproved || a.supposed != 0 || a.brief != 0) && a.caughtUp(lead, -stepped, epsilon) ||
			innocent && lead-max(a.lead, 0) > stepped/2 ||
			regains() ||
			guessed && (disproved || a.brief != 0) && a.resumes(lead, arrived, disproved, epsilon)
	}
	// Once a step has shown, a lead that falls again may only be a growing backlog.
	if a.shown = followed && (a.shown || lead > a.lead+epsilon); a.shown {
		a.punctual = pace{}
		return false
	}
	prompt := event.Range{Lo: level - epsilon/2, Hi: level + epsilon/2}
	switch {
	case level != a.lead:
		// Drift around the change of delay was taken for part of it.
		prompt.Hi = max(prompt.Hi, level+min(stepped/3, epsilon))
	case stepped > least && stepped < historyAfter && !guessed && revised:
		// A sender that lags and steps ahead looks just like a slow one that is set right.
		prompt = event.Range{Lo: level - epsilon, Hi: level + epsilon}
	case stepped > least:
		// A lead that remains is no leap, and still counts against partners.
		prompt = event.Range{Lo: min(level-epsilon, a.ahead.floor(epsilon)), Hi: max(level+epsilon, least)}
	}
	return a.stays(lead, arrived, prompt, epsilon)
}

// yardstick returns the lead that shows reported steps to be mended. The best so far is the surer
// one, unless the delay has clearly changed in a way that could hide them.
func (a *arrivals) yardstick(lead, arrived, stepped, epsilon int64) int64 {
	if now := a.path.expected(lead, arrived, epsilon); now < a.lead-epsilon || stepped < 0 && now > a.lead+epsilon {
		return now
	}
	return a.lead
}

// acquit allows for steps that a frame with the given lead has shown to be mended.
func (a *arrivals) acquit(lead, stepped, epsilon int64) {
	if a.punctual.lasted() > LeastLeap(epsilon) {
		if a.ahead.lower(a.punctual.top); a.resumed {
			// The path is still the slower one.
			a.path.restart(a.punctual.top, a.last)
		}
	}
	if stepped < 0 && a.lead > max(lead, 0)+epsilon {
		// Its best lead was its own error, and says nothing of the cluster's time.
		a.lead = lead
	}
}

// regains reports whether the lead is back at a level. One that is below the best so far
// may be a stall's, which passes, so frames must keep to it.
func (a *arrivals) regains(lead, arrived, level, epsilon int64) bool {
	if level >= a.lead {
		return lead >= level-epsilon
	}
	return a.stays(lead, arrived, event.Range{Lo: level - epsilon, Hi: level + epsilon}, epsilon)
}

// resumes reports whether the lead is what it was before the clock's jumps, on a path that had slowed.
// Unless the step is disproved, it must be so at once: a later rise may be the end of a backlog.
func (a *arrivals) resumes(lead, arrived int64, disproved bool, epsilon int64) bool {
	if a.slowed <= epsilon || !disproved && !a.resumed && arrived-a.brief >= pathWindow {
		return false
	}
	level := a.lead - a.slowed
	stays := a.stays(lead, arrived, event.Range{Lo: level - epsilon/2, Hi: level + epsilon}, epsilon)
	a.resumed = a.resumed || a.punctual.frames != 0
	return stays
}

// stays reports whether the best leads have been prompt for long. A change of delay can hide a
// step, but hardly by just its size.
func (a *arrivals) stays(lead, arrived int64, prompt event.Range, epsilon int64) bool {
	prompt.Lo = max(prompt.Lo, max(a.lead, 0)-LeastLeap(epsilon))
	return a.punctual.keeps(lead, arrived, prompt, epsilon) && a.punctual.lasted() > LeastLeap(epsilon)
}

// noteSlowing is called at an unreported jump, with the best lead since the last. Leads are not compared
// across a jump, at which the delay is taken not to change.
func (a *arrivals) noteSlowing(best int64) {
	a.punctual, a.slowed = pace{}, bounds.Clamp(a.slowed+max(bounds.Clamp(best)-max(a.path.best[0], a.path.best[1]), 0))
}

// caughtUp reports whether a lead is nearly the best so far, or shows that a fast clock was put right.
func (a *arrivals) caughtUp(lead, back, within int64) bool {
	return a.lead >= -LeastLeap(within) && lead >= a.lead-within || a.putRight(lead, back, within)
}

// putRight reports whether a lead is about nothing, and the steps back account for most of any that was proved.
// What is left may be the cluster's error, which only a partner can tell.
func (a *arrivals) putRight(lead, back, within int64) bool {
	floor := -within
	if a.lead > within {
		floor = a.ahead.floor(within)
	}
	return a.slewingAt == 0 && lead >= floor && max(lead, a.ahead.during(lead, within)) <= max(within, min(max(a.lead, back)/4, LeastLeap(within)))
}

// note takes in the last reading of a frame, less the steps forward that are known.
func (a *arrivals) note(reading, arrived int64, astray bool, epsilon int64) {
	lead, least := reading-arrived, LeastLeap(epsilon)
	if !astray {
		if a.last == 0 || lead > a.lead || a.lead > least && bounds.Abs(lead) <= least {
			a.lead = lead
		}
		a.punctual, a.supposed, a.brief, a.slowed = pace{}, 0, 0, 0
		a.shown, a.lone, a.resumed = false, false, false
	}
	a.last = arrived
}

// forgetPath takes the delay to be the least so far, for a clock whose moves are not all known.
func (a *arrivals) forgetPath() { a.path.restart(bounds.Clamp(a.lead), a.last-pathWindow) }

func (a *arrivals) visit(c *serial.Codec, time int64) {
	// An export may begin with a proof, before any arrival.
	timed, slewing := a.last != 0 || a.ahead.by != 0, a.slewingAt != 0
	if c.Bools(&timed, &a.shown, &a.lone, &a.resumed, &slewing); slewing {
		serial.Near(c, &a.slewingAt, time)
	}
	if timed {
		serial.Near(c, &a.last, time)
		serial.Ints(c, &a.lead, &a.supposed, &a.brief, &a.slowed)
		a.punctual.visit(c, a.last)
		a.ahead.visit(c, a.last)
		a.path.visit(c, a.lead, a.last)
	}
}
