package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

const (
	// skipBatch is how far ahead the slower side is indexed at once.
	skipBatch = 128
	// skipPatience is how many steps go by after a skip that gained little.
	skipPatience = 4
)

// stretch is the part of one side's chunk that a skip looks at. The events from
// start to next are swept, but may overlap new ones. Those up to end are new.
type stretch struct {
	chunk *track.Chunk
	// keys has one for each event that is ready.
	keys                          []track.Key
	side, plain, start, next, end int
	// lead is the most by which a start on this side can follow an end on the other.
	lead int64
}

func (s *stretch) at(i int) track.At { return track.At{Chunk: s.chunk, Index: i} }

func (s *stretch) label(i int) int64 { return s.keys[i].Label(s.chunk.Outline.Labels.Lo) }

// cut moves end back to the first new event whose label is not below the given one.
func (s *stretch) cut(label int64) {
	i := s.end
	for i > s.next && s.label(i-1) >= label {
		if i--; i-8 >= s.next && s.label(i-8) >= label {
			i -= 8
		}
	}
	s.end = i
}

// skip sweeps, in bulk, the events that step would find nothing in: good clocks,
// known states, and no opening of the same class as an interval that it may
// overlap. It changes no verdict. It returns how many steps should go by before
// it is tried again.
func (p *pair) skip(h *hand, c *cursor) int {
	blind := p.saturated()
	if !p.steady() || !blind && (p.redo != none || p.current.status != verdict.Clear) {
		return 0
	}
	var sides [2]stretch
	if !p.frame(c, &sides) {
		return 0
	}
	agreement := p.agree(&sides)
	if agreement == track.Skewed || !p.lookBack(&sides) {
		return 1
	}
	found := false
	if !blind {
		var stop int64
		if stop, found = h.index.firstMatch(&sides, p); found {
			sides[0].cut(stop)
			sides[1].cut(stop)
		}
	}
	swept := sides[0].end - sides[0].next + sides[1].end - sides[1].next
	if swept == 0 {
		return skipPatience / 2
	}
	for s := range sides {
		side := &sides[s]
		p.next[s] += uint64(side.end - side.next)
		c.prev[s] = side.at(side.end - 1)
		c.next[s] = c.prev[s].Next()
	}
	if blind {
		p.redo, p.current = quietly, condition{}
	}
	p.coverSwept(h, sides[0].label(sides[0].end-1), sides[1].label(sides[1].end-1), agreement)
	switch h.work += swept / 8; {
	case found && swept < skipPatience:
		return 2 * skipPatience
	case found:
		return 1
	}
	return 0
}

// steady reports whether the pair is judging, in order and outside any skew window.
func (p *pair) steady() bool {
	return p.begun && !p.window && p.at >= p.hold && p.at >= p.mute && p.ahead == nil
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

// frame picks the new events to look at, and reports whether there are any.
func (p *pair) frame(c *cursor, sides *[2]stretch) bool {
	for s := range sides {
		next, side := c.next[s], &sides[s]
		if !next.OK() || next.Chunk != c.prev[s].Chunk {
			return false
		}
		side.side, side.chunk, side.next, side.end = s, next.Chunk, next.Index, next.Chunk.Ready()
		side.keys, side.plain = next.Chunk.Keys(&p.rule.matcher)
		if side.keys = side.keys[:side.end]; side.plain >= side.next {
			return false
		}
	}
	a, b := &sides[0], &sides[1]
	if !a.chunk.Outline.Keyed(&b.chunk.Outline) {
		return false
	}
	// The side that ends first is swept to its end, if the other has an event after that.
	endA, endB := a.label(a.end-1), b.label(b.end-1)
	horizon := min(min(endA, endB)+1, max(endA, endB), p.until, p.from+longestSpan)
	if p.fold != nil {
		horizon = min(horizon, p.fold.To)
	}
	if a.next+skipBatch < a.end && b.next+skipBatch < b.end {
		horizon = min(horizon, max(a.label(a.next+skipBatch), b.label(b.next+skipBatch)))
	}
	a.cut(horizon)
	b.cut(horizon)
	return a.end > a.next || b.end > b.next
}

// agree judges every clock of one stretch against every clock of the other.
func (p *pair) agree(sides *[2]stretch) track.Agreement {
	a, b := &sides[0], &sides[1]
	if agreement, ok := a.chunk.Outline.Agree(&b.chunk.Outline.Hull, p.rule.epsilon); ok {
		return agreement
	}
	return track.AgreeAll(a.clocks(), b.clocks(), p.rule.epsilon)
}

// clocks returns those from the last swept event to the first that stays unswept.
func (s *stretch) clocks() []track.Clock { return s.chunk.Clocks(s.next-1, min(s.end, len(s.keys)-1)) }

// lookBack widens each stretch to the swept events that the other's new ones may
// overlap. It reports whether all of them are in the chunk, and plain.
func (p *pair) lookBack(sides *[2]stretch) bool {
	for s := range sides {
		side, other := &sides[s], &sides[1-s]
		from := other.label(other.next)
		other.lead = other.chunk.Outline.Lead(&side.chunk.Outline, from, p.rule.epsilon, p.rule.refute)
		// Going back too far costs less than testing every event on the way.
		for side.start = side.next - 1; from-side.label(side.start) <= other.lead; {
			if side.start == side.plain {
				return false
			}
			side.start = max(side.start-(side.next-side.start+1)/2, side.plain)
		}
	}
	return min(sides[0].end-sides[0].start, sides[1].end-sides[1].start) < math.MaxUint8
}
