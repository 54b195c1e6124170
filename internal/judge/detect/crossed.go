package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/crossing"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// crossed is the condition of the time that package crossing describes.
var crossed = condition{status: verdict.Uncertain, reason: verdict.Skew, message: verdict.Crossed}

// leavesCrossingsToStretch reports whether a stretch covers such time instead, as it does unless a doubt has just ended it.
func (p *predicate) leavesCrossingsToStretch() bool {
	return p.rule.duration.set && p.span.status != verdict.Uncertain
}

// crossingEvidence is a crossing.Evidence. Its finding notes the relays that an answer lacked.
type crossingEvidence struct {
	finding
	h      *worker
	refute bool
	holds  func(first, second track.At) bool
}

func (k *crossingEvidence) Holds(first, second track.At) bool { return k.holds(first, second) }

func (k *crossingEvidence) Precedes(e, f track.At) bool {
	if k.refute && track.Compare(e, f) == skew.Before {
		return true
	}
	cause := k.h.happenedBefore(e, f)
	if cause.Answer == track.Pending {
		k.raise(relayPending, 0, 1, &cause.Via)
		k.lack.Add(k.h.walker.Lack())
	}
	return cause.Answer == track.Yes
}

func (r *rule) crossingTest(first, second track.At, floor uint64) crossing.Test {
	return crossing.Test{First: first, Second: second, Start: startOf(second, floor), Reach: r.reach()}
}

// runCrossing returns crossing.Open if p must wait, for a process or a relay.
func (p *predicate) runCrossing(h *worker, t crossing.Test, holds func(first, second track.At) bool) crossing.Result {
	known := crossingEvidence{h: h, refute: p.rule.refute, holds: holds}
	h.questions = h.questions[:0]
	result := t.Run(&known)
	h.work += 1 + t.Events/unitEvents
	if result == crossing.Open {
		known.raise(open, 0, 1, nil)
	}
	if h.awaits(p, &known.finding, []cite{{from: t.First, end: t.First}, {from: t.Second, end: t.Second, closed: true}}) {
		return crossing.Open
	}
	return result
}

// holds reports whether the states after side s's event x and the other's event y satisfy the condition.
func (p *pair) holds(h *worker, s int, x, y track.At) bool {
	r := p.rule
	if !r.meets(x.Class(&r.matcher), y.Class(&r.matcher)) || !h.shares(r, x, y) {
		return false
	}
	ok, cost, err := r.matcher.EvaluateOn(p.linkFrom(s), x.State(), y.State())
	h.work += budget.Units(cost)
	return ok && err == nil
}

// mayHaveCrossed reports whether the open intervals need uncross.
func (p *pair) mayHaveCrossed(h *worker, c *cursor) bool {
	if !p.adjoins || p.current.status != verdict.Clear && p.current != undecided || p.leavesCrossingsToStretch() || p.looksAhead() || p.belated() ||
		!c.prev[0].OK() || !c.prev[1].OK() || c.prev[0].Has(track.Unknown) || c.prev[1].Has(track.Unknown) {
		return false
	}
	return p.mayHoldAcross(h, c, 0) || p.mayHoldAcross(h, c, 1)
}

// mayHoldAcross is crossing.Test.MayHold for the close of side s's open interval.
func (p *pair) mayHoldAcross(h *worker, c *cursor, s int) bool {
	t := p.rule.crossingTest(c.prev[s], c.prev[1-s], p.floor[1-s])
	may := t.MayHold(func(x, y track.At) bool { return p.holds(h, s, x, y) })
	h.work += t.Events / unitEvents
	return may
}

// uncross finds whether the time of the open intervals is crossed. It reports false if the pair must wait.
func (p *pair) uncross(h *worker, c *cursor) bool {
	if p.mustStop(h) {
		return false
	}
	for s := 0; s < 2 && p.current.status == verdict.Clear; s++ {
		if !p.mayHoldAcross(h, c, s) {
			continue
		}
		t := p.rule.crossingTest(c.prev[s], c.prev[1-s], p.floor[1-s])
		switch p.runCrossing(h, t, func(x, y track.At) bool { return p.holds(h, s, x, y) }) {
		case crossing.Open:
			return false
		case crossing.Held:
			p.current = crossed
		default:
		}
	}
	p.task = none
	return true
}

// uncross is the same for the members' intervals at the moment, which are no witness.
func (w *wide) uncross(h *worker) bool {
	folded := w.fold != nil && len(w.members) > crowd && w.moment < w.fold.To
	if folded || w.leavesCrossingsToStretch() || w.belated() || slices.ContainsFunc(w.members, func(m *member) bool { return !w.satisfied(m.lastSought()) }) {
		return true
	}
	if doubt, _ := w.doubts.At(w.moment); doubt >= doubtError {
		// That covers the time, so the search would not keep a crossing, and would find it again at each nanosecond.
		return true
	}
	// Only a recent opening can be dated before a close that it follows.
	var recent []*member
	var newest event.HLC
	renewed := false
	for _, m := range w.members {
		start := startOf(m.lastSought(), m.floor)
		if w.moment-start.Label() > w.rule.reach() {
			continue
		}
		recent, renewed = append(recent, m), renewed || w.satisfied(start.Prev())
		if newest.Less(start.Point().HLC) {
			newest = start.Point().HLC
		}
	}
	return !renewed || w.uncrossRecent(h, recent, newest)
}

// uncrossRecent tests each member's close against some members' openings, whose HLCs go up to newest.
func (w *wide) uncrossRecent(h *worker, recent []*member, newest event.HLC) bool {
	lapsing := make(map[*member]bool)
	for _, m := range w.members {
		if w.mayLapse(h, m.lastSought(), newest) {
			lapsing[m] = true
		}
	}
	found, both := condition{}, func(x, y track.At) bool { return w.satisfied(x) && w.satisfied(y) }
	// Only a member that lapses can show that the group did. So their pairs come first, and one crossing among the rest is enough.
	for _, lapses := range [...]bool{true, false} {
		for _, second := range recent {
			for _, first := range w.members {
				if !lapses && found == crossed {
					break
				}
				if first == second || lapses != (lapsing[first] || lapsing[second]) {
					continue
				}
				switch w.runCrossing(h, w.rule.crossingTest(first.lastSought(), second.lastSought(), second.floor), both) {
				case crossing.Open:
					return false
				case crossing.Lapsed:
					return true
				case crossing.Held:
					found = crossed
				default:
				}
			}
		}
	}
	w.current = found
	return true
}

// lastSought returns what seek last did.
func (m *member) lastSought() track.At { return m.track.At(m.hint - 1) }

func (w *wide) satisfied(e track.At) bool { return e.OK() && e.Class(&w.rule.matcher) == holds }

// mayLapse reports whether a member may have failed the rule just before its event at the moment, or from then up to an HLC.
func (w *wide) mayLapse(h *worker, now track.At, until event.HLC) bool {
	sound := func(e track.At) bool { return w.satisfied(e) && !e.Has(track.Break|track.Bad|track.Stepped) }
	first, last, events := now, now, 0
	for ; sound(first) && w.moment-first.Label() <= w.rule.reach(); events++ {
		first = first.Prev()
	}
	for ; sound(last) && last.Label()-w.moment <= w.rule.reach() && last.Point().HLC.Less(until); events++ {
		last = last.Next()
	}
	h.work += events / unitEvents
	return !sound(first) || !sound(last)
}
