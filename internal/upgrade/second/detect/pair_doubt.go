package detect

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/second/track"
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
	case c.agreement == track.Skewed || before&track.Bad != 0 || after&(track.Bad|track.Stepped) != 0 || p.disputes != nil:
		return verdict.Skew
	case after&track.Early != 0 && (p.arrivesEarly(c, 0) || p.arrivesEarly(c, 1)):
		return verdict.Skew
	case before&track.Unknown != 0 || after&track.Break != 0:
		return verdict.Gap
	}
	return verdict.None
}

func (p *pair) arrivesEarly(c *cursor, s int) bool {
	return c.next[s].OK() && arrivesEarly(c.next[s], p.track[1-s], p.rule.epsilon)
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

// hearsay is what a pair's messages have shown of its clocks.
type hearsay struct {
	// disputes holds each side's as a receiver, or is nil if neither has one. Copies of
	// a sweep share it, so it is replaced and never changed.
	disputes *[2]track.Dispute
	// recalled says that those among the events that were passed over are included.
	// followed says that their chains are, or will be after a review.
	recalled, followed bool
}

func (y *hearsay) dispute(s int) (d track.Dispute) {
	if y.disputes != nil {
		d = y.disputes[s]
	}
	return d
}

func (y *hearsay) setDispute(s int, d track.Dispute) {
	switch other := y.dispute(1 - s); {
	case d == y.dispute(s):
	case !d.Open() && !other.Open():
		y.disputes = nil
	default:
		y.disputes = new([2]track.Dispute)
		y.disputes[s], y.disputes[1-s] = d, other
	}
}

func (y *hearsay) visit(c *serial.Codec) {
	if !c.Since(19) {
		// This was the time for which an early message was remembered.
		serial.Ints(c, new(int64))
		return
	}
	c.Bools(&y.recalled, &y.followed)
	serial.Optional(c, &y.disputes, func(d *[2]track.Dispute) {
		d[0].Visit(c)
		d[1].Visit(c)
	})
}

// recall takes up what the events that the pair passed over have left: open disputes, and
// intervals that opened on a bad clock.
func (p *pair) recall(c *cursor) {
	if p.recalled {
		return
	}
	p.recalled = true
	for s, t := range p.track {
		p.floor[s] = trustedFrom(c.prev[s], cmp.Or(c.prev[1-s], c.next[1-s]), p.floor[s], p.rule.epsilon)
		t.Disputes(p.next[s], p.rule.epsilon, func(d track.Dispute) {
			if d.Sent.Process == p.track[1-s].Name && !d.Relayed() {
				p.setDispute(s, p.dispute(s).With(d))
			}
		})
		if c.prev[s].OK() {
			p.hear(c, s)
		}
	}
}

// hear takes in the messages of side s's last swept event.
func (p *pair) hear(c *cursor, s int) {
	if e := c.prev[s]; p.disputes != nil || e.Has(track.Early) {
		p.setDispute(s, followDispute(p.dispute(s), e, p.track[1-s], c.prev[1-s], p.rule.epsilon))
	}
}

// followDispute returns what is left of a dispute with a sender, or newly begun, after the
// receiver's event e. last is the sender's last event by then.
func followDispute(d track.Dispute, e track.At, sender *track.Track, last track.At, epsilon int64) track.Dispute {
	d = d.Review(e, epsilon)
	if d.Open() && d.SettledBy(e, last, epsilon) {
		d = track.Dispute{}
	}
	e.EarlyStamps(epsilon, func(s event.Stamp) {
		if s.Process != sender.Name || d.Open() && !d.Relayed() && !d.Before(s) {
			return
		}
		if next := track.DisputeOf(e, s); !next.SettledBy(e, last, epsilon) {
			d = next
		}
	})
	return d
}
