package detect

import "github.com/skewmon/skewmon/internal/model/verdict"

// skipWindow is skip inside a skew window, just after an early message. It goes on to the last that renews the dispute on the same clocks.
func (p *pair) skipWindow(h *worker, c *cursor) (patience int) {
	s, other, epsilon := int(p.last), 1-int(p.last), p.rule.epsilon
	if p.disputes == nil || p.disputes[other].Open() || p.disputes[s].Received()+1 != p.next[s] {
		return 0
	}
	if !p.begun || !p.recalled || p.at <= p.mute || p.ahead != nil || p.held != nil || p.rule.stepwise {
		return 0
	}
	p.place(c)
	if !c.prev[0].OK() || !c.prev[1].OK() {
		return 0
	}
	e, looked := p.disputes[s].LastRenewal(c.prev[s], c.prev[other], epsilon)
	h.work += looked / unitEvents
	if !e.OK() || e.Label() >= p.until || !p.shown.Steady(c.prev[0], c.prev[1], epsilon) {
		return looked
	}
	p.moveTo(c, s, e.Pos())
	// The first side wins ties.
	p.moveTo(c, other, p.track[other].SeekNear(p.next[other], e.Label()-int64(other), p.next[other]))
	a, b := c.prev[0].Label(), c.prev[1].Label()
	p.last = laterSide(a, b)
	p.coverInDoubt(h, verdict.Skew, max(a, b))
	return skipPatience
}
