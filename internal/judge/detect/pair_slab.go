package detect

import (
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// skipPatience is how many steps go by after a skip that gained little.
const skipPatience = 4

// unitEvents that are skipped are a unit of work.
const unitEvents = 16

// skip sweeps, in bulk, the events that step would find nothing in, up to the next opening
// that may match. It changes no verdict. It returns how many steps should go by before it is
// tried again.
func (p *pair) skip(h *worker, c *cursor) int {
	blind := p.saturated(h)
	if !p.steady() || p.following() || !blind && (p.redo != none || p.current.status != verdict.Clear) {
		return 0
	}
	limit := p.from + longestSpan
	if p.overdue() {
		limit = p.at + event.KeyTime
	}
	if p.fold != nil {
		limit = min(limit, p.fold.To)
	}
	s, leaps := &h.slab, false
	if !c.inSlab || !s.Follow(&p.next) {
		leaps = p.leapSlab(h, limit)
		c.inSlab = leaps || p.openSlab(h)
		if !c.inSlab {
			return 1
		}
	}
	if !blind && !s.Joined() {
		p.joinSlab(h)
	}
	if !blind && s.HasStops() {
		limit = min(limit, s.NextStop(!p.ignoresUnlikely(h)))
	}
	limit = p.firstChain(h, s, limit)
	a, b, moved := s.SweepTo(limit)
	if !moved {
		return 0
	}
	p.next, c.placed = [2]uint64{a.Next, b.Next}, false
	if blind {
		p.redo, p.current = quietly, condition{}
	}
	p.coverSwept(h, a.Label, b.Label, s.Agreement())
	if leaps && s.Agreement() != skew.Confirmed {
		// The clocks that it has left behind must not count against the next span.
		c.inSlab = p.openSlab(h)
	}
	return 0
}

// steady reports whether the pair is judging, in order and outside any skew window.
func (p *pair) steady() bool {
	return p.begun && !p.window && p.disputes == nil && p.shown == nil && p.recalled && p.at >= p.mute && p.ahead == nil
}

// coverSwept decides the time up to the later of the two sides' last swept labels,
// in which nothing happened.
func (p *pair) coverSwept(h *worker, a, b int64, agreement skew.Agreement) {
	p.last = laterSide(a, b)
	p.coverBySeconds(h, &p.current, agreement == skew.Confirmed, max(a, b))
}

// coverBySeconds is cover for time that was skipped. Spans stay short, except across a long pause or a clock's leap.
func (p *pair) coverBySeconds(h *worker, c *condition, measured bool, to int64) {
	for full, end := max(p.from+longestSpan, p.at), min(to, p.at+event.KeyTime); full < end; full += longestSpan {
		p.cover(h, c, measured, full)
	}
	p.cover(h, c, measured, to)
}

// laterSide returns the side that is swept last, given a label of each.
func laterSide(a, b int64) uint8 {
	if a > b {
		return 0
	}
	return 1
}

// leapSlab is openSlab for a pair that has slept, and will sweep up to a label.
func (p *pair) leapSlab(h *worker, limit int64) bool {
	// The events that it leaves out must end no early chain.
	if !h.slab.Leap(&p.track, &p.next, &p.rule.slab, p.until, limit) || p.dragged(0) || p.dragged(1) {
		return false
	}
	// Shorter slabs may confirm epsilon where this one does not, which matters while the span counts as measured.
	return h.slab.Agreement() == skew.Confirmed || !p.measured && p.from < p.at
}

// openSlab picks the next slab, and reports whether there is one.
func (p *pair) openSlab(h *worker) bool {
	if !h.slab.Open(&p.track, &p.next, &p.rule.slab, p.until) {
		return false
	}
	h.work += h.slab.Events() / unitEvents
	return true
}

func (p *pair) joinSlab(h *worker) {
	f := p.filter()
	f.Stormy = p.mayFold(h)
	h.work += h.slab.Join(f)
}

// amidSlab reports whether the pair has joined events that it has yet to sweep, and can pay for that. Its next turn would join them again.
func (p *pair) amidSlab(h *worker, c *cursor) bool {
	return h.work < h.share && c.inSlab && h.slab.Unswept(&p.next)
}
