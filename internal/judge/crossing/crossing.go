// Package crossing tells whether a condition held through changes that are dated in the wrong order.
//
// Labels are estimates. So one process's interval may still be open, by its labels, when another's opens that is
// known to have come after its close. The two never coexisted, and say nothing of the time between those labels.
// What the processes were in then is some later state of the first, or some earlier state of the second.
// If all of those satisfy the condition, that time is not clear under any timing, though no one violation covers it.
package crossing

import (
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// most bounds the intervals of each process that are looked at. A lapse beyond them is missed, which errs towards Held.
const most = 16

// Evidence is what the judge knows of two processes.
type Evidence interface {
	// Precedes reports whether e is known to have come before f.
	Precedes(e, f track.At) bool
	// Holds reports whether the states after an event of First's process and one of Second's satisfy the condition.
	Holds(first, second track.At) bool
}

// Test asks about two intervals that are open at one label.
type Test struct {
	// First is an event of the one that may have closed first, and Second one of the other, which begins at Start.
	First, Second, Start track.At
	// Reach is the most by which labels can be in the wrong order.
	Reach int64
	// Events counts those that were read.
	Events int
}

// Result is what a Test finds.
type Result uint8

const (
	// InOrder says that the first interval is not known to have closed before the second opened.
	InOrder Result = iota
	// Held says that it did, and that the condition held throughout.
	Held
	// Lapsed says that it did, and that the condition may have lapsed.
	Lapsed
	// Open says that the first process's next event must be waited for.
	Open
)

// MayHold is a quick test that follows no messages. If it reports false, the condition did not hold throughout:
// the first interval closed within an earlier one of the second process, which must match on both sides of that close.
func (t *Test) MayHold(holds func(first, second track.At) bool) bool {
	var buffer [1]track.At
	closing, end := t.later(buffer[:0], 1, mayPrecede)
	if end == Open {
		// Until the close is saved, it may come at once and change nothing.
		closing = append(closing, t.First)
	}
	if len(closing) == 0 {
		return false
	}
	for start := t.Start; t.inReach(closing[0], start) && mayPrecede(closing[0], start); t.Events++ {
		before := lastBefore(start)
		if !before.OK() {
			return false
		}
		if holds(closing[0], before) && holds(t.First, before) {
			return true
		}
		start = before.Opening()
	}
	return false
}

func (t *Test) inReach(e, f track.At) bool { return e.Label()-f.Label() <= t.Reach }

// before returns the last event of the second process's interval that ends at start, if that is known.
// It may lie in a skew window, which casts doubt on times and not on states.
func lastBefore(start track.At) track.At {
	if start.Has(unsound) {
		return track.At{}
	}
	if e := start.Prev(); e.OK() && !e.Has(track.Unknown|track.Bad) {
		return e
	}
	return track.At{}
}

func mayPrecede(e, f track.At) bool {
	order := track.Compare(e, f)
	return order == skew.Before || order != skew.After && track.MayPrecede(e, f)
}

// Run carries out the test.
func (t *Test) Run(known Evidence) Result {
	precedes := func(e, f track.At) bool { return mayPrecede(e, f) && known.Precedes(e, f) }
	firsts, end := t.later([]track.At{t.First}, most, precedes)
	if end != InOrder || len(firsts) == 1 {
		return end
	}
	// Go back through the second process's intervals, to the one in which the first's closed.
	second, start, closing := t.Second, t.Start, track.At{}
	for range most {
		for i, first := range firsts {
			if known.Holds(first, second) {
				continue
			}
			apart := i+1 < len(firsts) && precedes(firsts[i+1], start) || closing.OK() && precedes(closing, first.Opening())
			if !apart && i+1 < most {
				return Lapsed
			}
		}
		if !precedes(firsts[1], start) {
			break
		}
		before := lastBefore(start)
		if !before.OK() {
			return Lapsed
		}
		second, start, closing = before, before.Opening(), start
	}
	return Held
}

// unsound marks an event across which a process's state or time is not known.
const unsound = track.Unknown | track.Break | track.Bad | track.Stepped

// precedesHLC reports whether e gives no HLC but the next event does, so that only the next can be ordered by messages.
func precedesHLC(e track.At) bool {
	return e.Point().HLC.IsZero() && e.Next().OK() && !e.Next().Point().HLC.IsZero()
}

// pastBareHeartbeats returns First, or the last of the heartbeats after it if they give no HLC and the next event does.
func (t *Test) pastBareHeartbeats() track.At {
	for e := t.First; e.Point().HLC.IsZero(); t.Events++ {
		if precedesHLC(e) {
			return e
		}
		e = e.Next()
		if !e.OK() || e.Has(track.Opens|unsound) || !t.inReach(e, t.Start) {
			break
		}
	}
	return t.First
}

// later appends the openings after First that precede Start. The result is InOrder unless it could not read them all.
func (t *Test) later(openings []track.At, limit int, precedes func(e, f track.At) bool) ([]track.At, Result) {
	for e := t.pastBareHeartbeats(); len(openings) < limit && (mayPrecede(e, t.Start) || precedesHLC(e)); t.Events++ {
		next := e.Next()
		switch ends := !next.OK() || next.Has(track.Break); {
		case !next.OK() && !e.Track().Closed():
			return openings, Open
		case ends && precedes(e, t.Start):
			return openings, Lapsed
		case ends || !t.inReach(next, t.Start) || !precedes(next, t.Start):
			return openings, InOrder
		case next.Has(unsound):
			return openings, Lapsed
		case next.Has(track.Opens):
			openings = append(openings, next)
		}
		e = next
	}
	return openings, InOrder
}
