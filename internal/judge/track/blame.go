package track

import (
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
)

// AddsNothingAt reports whether the clocks of a message's two processes are skewed at a label even without
// it, and by enough to account for its lead. They then show by themselves which is to blame.
//
// That one clock may be wrong does not show the other to be right. So each needs fine bounds of its own, both at the message and at the label.
func (d Dispute) AddsNothingAt(label int64, receiver, sender *Track, epsilon int64) bool {
	e, s := receiver.Ready(receiver.LastBy(label)), sender.Ready(sender.LastBy(label))
	if !e.OK() || !s.OK() || !e.fine() || !s.fine() || skew.Agree(e.Clock(), s.Clock(), epsilon) != skew.Skewed {
		return false
	}
	d.noteEnds(receiver)
	apart := bounds.Clamp(s.Clock().Spread.Mid() - e.Clock().Spread.Mid())
	return d.sender.fine && d.receiver.fine && !d.rough && d.left(e, s)-apart <= epsilon
}
