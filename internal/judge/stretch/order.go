package stretch

import "github.com/skewmon/skewmon/internal/judge/track"

// surelyFollows reports whether clocks show that f came no sooner than e.
func (t *Terms) surelyFollows(e, f track.At) bool {
	var since track.Moments
	since.Set(e)
	passed, _ := since.Passed(f, &track.Duration{Epsilon: t.Epsilon, AmongLive: t.AmongLive})
	return passed
}

// anyLive reports whether some member of the group is no history, as far as the sweep has come.
func (t *Tracker) anyLive(group Group) bool {
	for i, m := range t.group.members {
		if e := group.Track(i).At(max(m.next, 1) - 1); e.OK() && e.Clock().Live() {
			return true
		}
	}
	return false
}

// mayFollowByClocks reports whether they allow that f came no sooner than e.
func (t *Terms) mayFollowByClocks(e, f track.At) bool {
	var since track.Moments
	since.Set(e)
	return since.MayHavePassed(f, &track.Duration{Epsilon: t.Epsilon, Refute: t.Refute})
}

// mayFollow reports whether messages allow it too.
func (t *Terms) mayFollow(m Messages, e, f track.At) bool {
	return t.mayFollowByClocks(e, f) && !m.Lead(f, e)
}

// earliest returns the label time before which e cannot have happened.
func earliest(e track.At) int64 {
	when, _ := e.Happened()
	return when.Lo
}
