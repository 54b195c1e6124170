package detect

import (
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// doubt says why the next cell cannot be judged, if it cannot.
func (p *pair) doubt(c *cursor) verdict.Reason {
	var clocks [4]*track.Clock
	var before, after track.Flags
	for s := range 2 {
		prev, next := c.prev[s], c.next[s]
		if prev.OK() {
			before, clocks[2*s] = before|prev.Point().Flags, prev.Clock()
		}
		if !next.OK() {
			after |= track.Break
			continue
		}
		after, clocks[2*s+1] = after|next.Point().Flags, next.Clock()
		if arrivesEarly(next, p.track[1-s], p.rule.epsilon) {
			after |= track.Bad
		}
	}
	if clocks != c.agreed {
		c.agreed, c.agreement = clocks, track.Confirmed
		for i, a := range clocks[:2] {
			for j, b := range clocks[2:] {
				if a != nil && b != nil && (i == 0 || a != clocks[0]) && (j == 0 || b != clocks[2]) {
					c.agreement = max(c.agreement, track.Agree(a, b, p.rule.epsilon))
				}
			}
		}
	}
	switch {
	case c.agreement == track.Skewed || before&track.Bad != 0 || after&(track.Bad|track.Stepped) != 0 || p.begun && p.at < p.hold:
		return verdict.Skew
	case before&track.Unknown != 0 || after&track.Break != 0:
		return verdict.Gap
	}
	return verdict.None
}

// watchWindow handles the two ends of a skew window.
func (p *pair) watchWindow(h *hand, c *cursor, skewed, covering bool) {
	if skewed == p.window {
		return
	}
	if p.window, p.current = skewed, (condition{}); skewed {
		// A step may take no label time at all, and must still be seen.
		if covering {
			p.coverInDoubt(h, verdict.Skew, p.at+1)
		}
		return
	}
	for s, e := range c.prev {
		if e.OK() && c.prev[p.last].OK() {
			p.floor[s] = clip(e, c.prev[p.last], p.floor[s], p.rule.epsilon)
		}
	}
	// Near the start of judging, the partner's earlier intervals are not this pair's to judge.
	if p.redo != afresh || p.at > p.mute+p.rule.reach() {
		p.redo = afterWindow
	}
}

// holdForSender keeps the window open until the sweep reaches the sending of a
// message that e received early. swept is the sender's last swept event.
func (p *pair) holdForSender(e, swept track.At, sender *track.Track) {
	sent, early := earlyFrom(e, sender, p.rule.epsilon)
	if swept.OK() {
		// If the sending is behind us, its clock may since have been put right.
		pos, saved := sender.Position(sent.Incarnation, sent.Seq)
		stream, _ := swept.Name()
		early = early && (!saved || pos > swept.Pos()) && sent.Incarnation >= stream.Incarnation
		sent.Time -= swept.Clock().Shift
	}
	if early {
		p.hold = max(p.hold, sent.Time)
	}
}
