package track

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
)

// AddsNothingAt reports whether the clocks of a message's two processes are skewed at a label even without
// it, and by enough to account for its lead. They then show by themselves which is to blame.
func (d Dispute) AddsNothingAt(label int64, receiver, sender *Track, epsilon int64) bool {
	e, s := receiver.Ready(receiver.LastBy(label)), sender.Ready(sender.LastBy(label))
	if !e.OK() || !s.OK() || skew.Agree(e.Clock(), s.Clock(), epsilon) != skew.Skewed {
		return false
	}
	d.noteEnds(receiver)
	ahead, _ := s.admitted(epsilon)
	_, behind := e.admitted(epsilon)
	return d.left(e, s)-bounds.Clamp(ahead-behind) <= epsilon
}

// admitted is the Extent of e's clock, with all that its bounds or steps allow if it is known to be wrong.
func (e At) admitted(epsilon int64) (high, low int64) {
	c := e.Clock()
	high, low = c.Extent(epsilon)
	switch {
	case c.Bounded() && (c.Astray || bounds.Beyond(c.Spread, epsilon)):
		high, low = max(high, c.Spread.Hi), min(low, c.Spread.Lo)
	case c.Astray:
		steps := e.stepsFrom(0)
		high, low = max(high, steps), min(low, steps)
	}
	if shown := c.ShownAhead(); shown > 0 {
		high = max(high, shown)
	}
	return high, low
}
