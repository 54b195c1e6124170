package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/groupskew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// The margins at a boundary take the clocks to be within epsilon. Where the evidence allows
// for more, a proof must also keep clear of all the time in which the change may have happened.

// soonerBy returns how long before its label an event may have happened, by its bounds.
func soonerBy(e track.At) int64 {
	if c := e.Clock(); c.Bounded() {
		return max(c.Spread.Hi-c.Shift, 0)
	}
	return 0
}

// laterBy returns how long after its label an event may have happened, by its bounds.
func laterBy(e track.At) int64 {
	if c := e.Clock(); c.Bounded() {
		return max(c.Shift-c.Spread.Lo, 0)
	}
	return 0
}

// leavingSlack returns how long after its label a member's last event may have happened. That
// is over a reach only if its bounds are so wide, or if its clock was in doubt.
func (w *wide) leavingSlack(last track.At) int64 {
	c, late, reach := last.Clock(), laterBy(last), w.rule.reach()
	if c.MayBeSlow() > w.rule.epsilon && (c.Live() || w.hasLiveMember()) {
		late = max(late, c.MayBeSlow(), reach+1)
	}
	if late <= reach && !w.window && !last.Has(track.Bad) && last.Track().Undisputed() {
		return w.slackOf(c)
	}
	switch arrived := last.Arrived(); {
	case arrived != 0 && c.Sure():
		late = min(late, arrived-last.Label())
	case arrived != 0:
		late = arrived - last.Label()
	case !c.Sure():
		late = max(late, groupskew.LongestStagger)
	}
	return max(late, reach+1)
}

func (w *wide) hasLiveMember() bool {
	return slices.ContainsFunc(w.members, func(m *member) bool {
		e := m.track.At(max(m.hint, 1) - 1)
		return e.OK() && e.Clock().Live()
	})
}

// goneBy returns the label from which a witness's events surely follow the last leaving.
func (w *wide) goneBy(cites []cite) int64 {
	left, fast := w.roster.left.boundary, int64(0)
	doubted := left.slack > w.rule.reach()
	for i := range cites {
		if fast = max(fast, soonerBy(cites[i].from)); doubted {
			fast = max(fast, cites[i].from.Clock().Lead().Shown())
		}
	}
	apart := min(fast, groupskew.LongestStagger)
	if doubted {
		apart += left.slack + w.rule.epsilon
	} else if apart > w.rule.reach() {
		apart += min(left.slack, w.rule.epsilon)
	}
	return left.label + max(w.margin(left), apart)
}

// mayHaveJoined reports whether skew may have put a member's first label after a witness that it preceded.
func (w *wide) mayHaveJoined(h *worker, cites []cite, from int64) bool {
	latest, allowed, left := int64(math.MinInt64), int64(forever), w.roster.left
	live := anyLive(cites)
	for i := range cites {
		start := cites[i].start
		if slow := start.Clock().MayBeSlow(); live && slow > w.rule.epsilon {
			from = max(from, start.Label()+slow+w.rule.epsilon)
		}
		latest, allowed = max(latest, start.Label()+laterBy(start)), min(allowed, start.Clock().Lead().Allowed())
	}
	if left.slack > w.rule.reach() {
		latest = max(latest, left.label+left.slack)
	}
	return slices.ContainsFunc(w.roster.waiting, func(m *member) bool {
		if m.since > from+w.rule.reach()+groupskew.LongestStagger || m.first < m.track.Oldest() {
			return false
		}
		first := m.track.At(m.first)
		fast := soonerBy(first)
		if lead := first.Clock().Lead(); lead.Shown() != 0 && lead.Shown()-allowed > w.rule.epsilon {
			fast = max(fast, lead.Allowed())
		}
		return first.Has(track.Bad) || m.since-fast <= max(latest, from) || slices.ContainsFunc(cites, func(c cite) bool {
			// A member has heard of it before its label.
			return !c.from.Track().Undisputed() && c.end.Label() < m.since && h.happenedBefore(first, c.end).Answer == track.Yes
		})
	})
}
