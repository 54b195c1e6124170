package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Most events need no step of their own. A pair takes a slab of both sides' plain events at
// once, joins them by class and time, and steps only through the openings that may match.

const (
	// slabEvents is how far ahead the slower side is joined at once.
	slabEvents = 128
	// A slab ends early after slabStops. In a storm the first few begin a fold, and the rest are not needed.
	slabStops = 64
	// skipPatience is how many steps go by after a skip that gained little.
	skipPatience = 4
)

// slab is a stretch of each side in which the clocks are good and the states are known.
type slab struct {
	sides     [2]stretch
	agreement track.Agreement
	// Its new events are those before label horizon.
	horizon int64
	// Once it is joined, stops lists the openings that may match. In a storm,
	// those that can only be unlikely violations are listed apart.
	joined          bool
	stops, unlikely stops
	// opened says that the sides' inboxes are, measured that both come from the SDK, and stormy that the rule may fold.
	opened, measured, stormy bool
}

// endAt ends the slab before a label, if that leaves each side something to sweep.
func (s *slab) endAt(label int64) bool {
	a, b := &s.sides[0], &s.sides[1]
	if label <= max(a.label(a.next), b.label(b.next)) {
		return false
	}
	s.cut(label)
	return true
}

func (s *slab) cut(label int64) {
	s.horizon = label
	s.sides[0].cut(label)
	s.sides[1].cut(label)
}

// skip sweeps, in bulk, the events that step would find nothing in, up to the next opening
// that may match. It changes no verdict. It returns how many steps should go by before it is
// tried again.
func (p *pair) skip(h *hand, c *cursor) int {
	blind := p.saturated(h)
	if !p.steady() || !blind && (p.redo != none || p.current.status != verdict.Clear) {
		return 0
	}
	s := &h.slab
	if !c.inSlab || !s.follow(p) {
		if c.inSlab = p.frame(h, s); !c.inSlab {
			return 1
		}
	}
	if !blind && !s.joined {
		p.join(h, s)
	}
	a, b := &s.sides[0], &s.sides[1]
	limit := p.from + longestSpan
	if p.overdue() {
		limit = p.at + event.KeyTime
	}
	if p.fold != nil {
		limit = min(limit, p.fold.To)
	}
	if !blind && len(s.stops)+len(s.unlikely) > 0 {
		from := min(a.label(a.next), b.label(b.next))
		limit = min(limit, s.stops.next(from))
		if !p.ignoresUnlikely(h) {
			limit = min(limit, s.unlikely.next(from))
		}
	}
	limit = p.firstChain(h, s, limit)
	i, j := a.end, b.end
	if limit < s.horizon {
		if i, j = a.seek(limit), b.seek(limit); i == a.next && j == b.next {
			return 0
		}
	}
	p.next, c.placed = [2]uint64{a.base + uint64(i), b.base + uint64(j)}, false
	if blind {
		p.redo, p.current = quietly, condition{}
	}
	p.coverSwept(h, a.label(i-1), b.label(j-1), s.agreement)
	return 0
}

// steady reports whether the pair is judging, in order and outside any skew window.
func (p *pair) steady() bool {
	return p.begun && !p.window && p.disputes == nil && p.shown == nil && p.recalled && p.at >= p.mute && p.ahead == nil
}

// coverSwept decides the time up to the later of the two sides' last swept labels,
// in which nothing happened.
func (p *pair) coverSwept(h *hand, a, b int64, agreement track.Agreement) {
	if p.last = 1; a > b {
		p.last = 0
	}
	// Spans stay short, except across a long pause or a clock's leap.
	for full, end := max(p.from+longestSpan, p.at), min(max(a, b), p.at+event.KeyTime); full < end; full += longestSpan {
		p.cover(h, &p.current, agreement == track.Confirmed, full)
	}
	p.cover(h, &p.current, agreement == track.Confirmed, max(a, b))
}

// follow moves the slab on to where the pair has stepped, and reports whether any of it is left.
func (s *slab) follow(p *pair) bool {
	left := 0
	for i := range s.sides {
		side := &s.sides[i]
		next := int(p.next[i] - side.base)
		if next < side.next || next > side.end || next == len(side.keys) {
			return false
		}
		side.next, left = next, left+side.end-next
	}
	return left > 0
}

// holds reports whether the pair's next cell lies in the slab.
func (s *slab) holds(p *pair) bool {
	a, b := &s.sides[0], &s.sides[1]
	i, j := int(p.next[0]-a.base), int(p.next[1]-b.base)
	return a.next <= i && i <= min(a.end, len(a.keys)-1) && b.next <= j && j <= min(b.end, len(b.keys)-1)
}

// frame picks the next slab, and reports whether there is one.
func (p *pair) frame(h *hand, s *slab) bool {
	a, b, by := &s.sides[0], &s.sides[1], &p.rule.matcher
	a.side, b.side = 0, 1
	x, y := p.track[0].Ready(p.next[0]), p.track[1].Ready(p.next[1])
	if !a.open(x, y, by) || !b.open(y, x, by) || !a.outline.Keyed(b.outline) {
		return false
	}
	// The side that ends first is swept to its end, if the other has an event after that.
	fromA, fromB, endA, endB := a.label(a.next), b.label(b.next), a.label(a.end-1), b.label(b.end-1)
	horizon := min(min(endA, endB)+1, max(endA, endB), p.until)
	if a.next+slabEvents < a.end && b.next+slabEvents < b.end {
		horizon = min(horizon, max(a.label(a.next+slabEvents), b.label(b.next+slabEvents)))
	}
	if horizon <= min(fromA, fromB) {
		return false
	}
	if s.cut(horizon); horizon > endA {
		// The first side wins ties, and may have more events of that label to come.
		b.cut(endA)
	}
	h.work += (a.end - a.next + b.end - b.next) / 16
	// Each stretch is widened to the swept events that the other's new ones may overlap.
	for {
		a.lead = a.outline.Lead(b.outline, fromA, p.rule.epsilon, p.rule.refute)
		b.lead = b.outline.Lead(a.outline, fromB, p.rule.epsilon, p.rule.refute)
		short := a
		if a.widen(fromB - b.lead) {
			if short = b; b.widen(fromA - a.lead) {
				break
			}
		}
		if !short.reachBack(by) || !a.outline.Keyed(b.outline) {
			return false
		}
	}
	s.joined, s.agreement = false, agree(a, b, p.rule.epsilon)
	return s.agreement != track.Skewed
}

// agree judges every clock of one stretch against every clock of the other.
func agree(a, b *stretch, epsilon int64) track.Agreement {
	agreement, ok := a.outline.Agree(b.outline, epsilon)
	if ok {
		return agreement
	}
	agreement = track.Confirmed
	for _, x := range a.clocks() {
		for _, y := range b.clocks() {
			agreement = max(agreement, track.AgreeRuns(x, y, epsilon))
		}
	}
	return agreement
}
