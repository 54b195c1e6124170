package stretch

import "github.com/skewmon/skewmon/internal/judge/track"

// surelyFollows reports whether clocks show that f came no sooner than e.
func (t *Terms) surelyFollows(e, f track.At) bool {
	var since track.Moments
	since.Set(e)
	passed, _ := since.Passed(f, &track.Duration{Epsilon: t.Epsilon})
	return passed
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
