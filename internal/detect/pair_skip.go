package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/track"
	"github.com/skewmon/skewmon/internal/verdict"
)

const (
	// skipBatch is how far ahead the slower side is indexed at once.
	skipBatch = 128
	// skipPatience is how many steps go by after a skip that gained little.
	skipPatience = 8
)

// stretch is the part of one side's chunk that a skip looks at. The events from
// start to next are swept, but may overlap new ones. Those up to end are new.
type stretch struct {
	chunk            *track.Chunk
	keys             []track.Key
	start, next, end int
	// hull sums up the clocks from the last swept event to end.
	hull track.Hull
}

func (s *stretch) at(i int) track.At { return track.At{Chunk: s.chunk, Index: i} }

// cut moves end back to the first new event whose label is not below the given
// one. The event at end must be such an event.
func (s *stretch) cut(label int64) {
	points, i := s.chunk.Points, s.end
	for i > s.next && points[i-1].Label >= label {
		if i--; i-8 >= s.next && points[i-8].Label >= label {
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
	if !blind {
		if stop, found := h.index.firstMatch(&sides, p.rule); found {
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
		c.prev[s], c.next[s] = side.at(side.end-1), side.at(side.end)
	}
	if blind {
		p.redo, p.current = quietly, condition{}
	}
	p.coverSwept(h, &c.prev, agreement)
	if h.work += swept / 8; swept < skipPatience/2 {
		return skipPatience
	}
	return 0
}

// steady reports whether the pair is judging, in order and outside any skew window.
func (p *pair) steady() bool {
	return p.begun && !p.window && p.at >= p.hold && p.at >= p.mute && p.ahead == nil
}

// coverSwept decides the time up to the last of two sides' swept events, in which
// nothing happened.
func (p *pair) coverSwept(h *hand, last *[2]track.At, agreement track.Agreement) {
	if p.last = 1; last[0].Label() > last[1].Label() {
		p.last = 0
	}
	to := last[p.last].Label()
	p.cover(h, &p.current, agreement == track.Confirmed, min(to, p.from+longestSpan))
	p.cover(h, &p.current, agreement == track.Confirmed, to)
}

// frame picks the new events to look at, and reports whether there are enough.
func (p *pair) frame(c *cursor, sides *[2]stretch) bool {
	horizon, batch := min(p.until, p.from+longestSpan), int64(math.MinInt64)
	if p.fold != nil {
		horizon = min(horizon, p.fold.To)
	}
	for s := range sides {
		next := c.next[s]
		if !next.OK() || next.Chunk != c.prev[s].Chunk {
			return false
		}
		newest := next.Chunk.Ready() - 1
		sides[s] = stretch{chunk: next.Chunk, next: next.Index, end: newest}
		horizon = min(horizon, next.Chunk.Points[newest].Label)
		if next.Index+skipBatch >= newest {
			batch = math.MaxInt64
		} else {
			batch = max(batch, next.Chunk.Points[next.Index+skipBatch].Label)
		}
	}
	sides[0].cut(min(horizon, batch))
	sides[1].cut(min(horizon, batch))
	return sides[0].end-sides[0].next+sides[1].end-sides[1].next >= 2
}

// agree judges every clock of one stretch against every clock of the other.
func (p *pair) agree(sides *[2]stretch) track.Agreement {
	a, b := sides[0].chunk.Clocks(sides[0].next-1, sides[0].end), sides[1].chunk.Clocks(sides[1].next-1, sides[1].end)
	sides[0].hull, sides[1].hull = track.HullOf(a, p.rule.epsilon), track.HullOf(b, p.rule.epsilon)
	if agreement, ok := sides[0].hull.Agree(&sides[1].hull, p.rule.epsilon); ok {
		return agreement
	}
	agreement := track.Confirmed
	for i := range a {
		for j := range b {
			agreement = max(agreement, track.Agree(&a[i], &b[j], p.rule.epsilon))
		}
	}
	return agreement
}

// lookBack widens each stretch to the swept events that the other's new ones may
// overlap. It reports whether all of them are in the chunk, and plain.
func (p *pair) lookBack(sides *[2]stretch) bool {
	for s := range sides {
		side, other := &sides[s], &sides[1-s]
		horizon := track.HorizonOf(other.at(other.next), p.rule.epsilon, p.rule.refute)
		horizon.Include(&other.hull)
		var plain int
		side.keys, plain = side.chunk.Keys(&p.rule.matcher)
		// Going back too far costs less than testing every event on the way.
		for side.start = side.next - 1; side.start >= plain && !horizon.Past(side.at(side.start)); {
			side.start = max(side.start-(side.next-side.start+1)/2, min(plain, side.start-1))
		}
		if side.start < plain || side.at(side.end).Point().Time-side.at(side.start).Point().Time > track.KeyRange/4 {
			return false
		}
	}
	return min(sides[0].end-sides[0].start, sides[1].end-sides[1].start) < len(classIndex{}.next) && p.rule.epsilon < track.KeyRange/8
}
