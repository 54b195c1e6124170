package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/slab"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// listen lets work hear for side s, and keeps the outcome. It passes on whether the pair may go on.
func (p *pair) listen(h *worker, s int, work func(*hearing, *inquiry) bool) bool {
	y, x := &h.hearing, &h.inquiry
	*y = hearing{worker: h, epsilon: p.rule.epsilon, followed: p.rule.followed, senders: append(y.senders[:0], sender{p.track[1-s], p.next[1-s], true}), disputes: y.disputes[:0]}
	if *x = (inquiry{}); p.inquiries != nil {
		*x = p.inquiries[s]
	}
	y.set(p.dispute(s))
	goesOn := work(y, x)
	p.setDispute(s, y.dispute(p.track[1-s].Name))
	switch {
	case x.idle() && (p.inquiries == nil || p.inquiries[1-s].idle()):
		p.inquiries = nil
	case p.inquiries == nil:
		p.inquiries = new([2]inquiry)
		fallthrough
	default:
		p.inquiries[s] = *x
	}
	if y.wait != nil {
		p.relay, h.turn.relays = y.wait, true
	}
	return goesOn
}

// hearRelayed takes in what has reached side s's next event through others. It reports
// false if the pair must end its turn or wait.
func (p *pair) hearRelayed(h *worker, c *cursor, s int) bool {
	if !p.begun && !p.followed && !c.prev[1-s].OK() && c.next[1-s].OK() {
		// Nothing is judged before the other process begins, and one review will then do for all.
		p.recall(h, c)
		return true
	}
	e := c.next[s]
	if other := p.track[1-s]; e.Label() < p.mute && other.After(0) > 0 && e.Label() < other.At(other.Oldest()).Label() {
		// A search would miss the origins that have expired, or were not copied. A review allows for those.
		p.recalled, p.followed = false, false
		return true
	}
	if p.owesLookBack() && !p.lookBack(h, c) {
		return false
	}
	dragged := e.Drag() > p.rule.epsilon
	if !dragged && (p.disputes == nil || !p.disputes[s].AwaitsChain(e)) {
		return true
	}
	return p.listen(h, s, func(y *hearing, x *inquiry) bool { return y.follow(x, e, dragged) })
}

func (p *pair) owesLookBack() bool { return !p.recalled || !p.begun && !p.followed }

// lookBack takes up what the events that the pair passed over have left.
func (p *pair) lookBack(h *worker, c *cursor) bool {
	for s, t := range p.track {
		wait := h.awaitUnheard(t, p.next[s], p.rule.epsilon)
		if e, beside := c.prev[s], cmp.Or(c.prev[1-s], c.next[1-s]); wait != nil && e.OK() && beside.OK() && track.Disputable(e, beside, p.rule.epsilon) {
			p.relay, h.turn.relays = wait, true
			return false
		}
	}
	for s := 0; s < 2 && !p.followed; s++ {
		p.listen(h, s, func(y *hearing, x *inquiry) bool {
			y.lookBack(x, p.track[s], p.next[s], []lead{{process: p.track[1-s].Name}})
			return true
		})
	}
	if p.followed = true; p.inquiries != nil && !p.reconsider(h) {
		return false
	}
	for s := 0; s < 2 && !p.recalled; s++ {
		if d := p.dispute(s); !d.Open() {
			p.setDispute(s, track.Suspect(c.prev[s], p.track[1-s], p.rule.epsilon))
		}
	}
	p.recall(h, c)
	return true
}

// owesReview reports whether one is under way, or will be when an overdue relay is saved.
func (p *pair) owesReview() bool {
	return p.inquiries != nil && slices.ContainsFunc(p.inquiries[:], func(x inquiry) bool { return x.review != nil || len(x.missing) > 0 })
}

// reconsider does the reviews that are due, and reports whether the pair may go on.
func (p *pair) reconsider(h *worker) bool {
	for s, t := range p.track {
		goesOn := p.listen(h, s, func(y *hearing, x *inquiry) bool {
			if !p.looksAhead() {
				y.reopen(x, t)
			}
			if _, dragged := t.NextDragged(p.next[s], y.epsilon); !dragged && x.review == nil && len(y.disputes) == 0 {
				x.chainSearch = nil
			}
			return y.catchUp(x, t, p.next[s])
		})
		if !goesOn {
			return false
		}
	}
	return true
}

// firstChain returns the label of the slab's first new event to which an early chain may lead, or else limit.
func (p *pair) firstChain(h *worker, s *slab.Slab, limit int64) int64 {
	for side, t := range p.track {
		if next, ok := t.NextDragged(p.next[side], p.rule.epsilon); ok && s.Has(side, next) {
			first, work := s.FirstChain(side, limit, p.rule.epsilon)
			limit = first
			h.work += work
		}
	}
	return limit
}
