package detect

import (
	"slices"
	"sort"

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
	// longCut is how many events are quicker to search by halves.
	longCut = 16
	// skipPatience is how many steps go by after a skip that gained little.
	skipPatience = 4
)

// slab is a stretch of each side in which the clocks are good and the states are known.
type slab struct {
	sides     [2]stretch
	agreement track.Agreement
	// Once it is joined, stops lists the labels of the openings that may match. In a storm,
	// those that can only be unlikely violations are listed apart.
	joined          bool
	stops, unlikely stops
	// opened says that the sides' inboxes are, and measured that both come from the SDK.
	opened, measured bool
}

// endAt ends the slab before a label, if that leaves each side something to sweep.
func (s *slab) endAt(label int64) bool {
	a, b := &s.sides[0], &s.sides[1]
	if label <= max(a.label(a.next), b.label(b.next)) {
		return false
	}
	a.cut(label)
	b.cut(label)
	return true
}

// stretch is the part of one side that a slab looks at. The events from start to next
// are swept, but may overlap new ones. Those up to end are new.
type stretch struct {
	// chunks holds the events, newest first, and keys has one for each that is ready.
	chunks  []*track.Chunk
	keys    []track.Key
	outline *track.Outline
	// base and seq are the position and number of the first key, and plain the index from which no event is odd.
	base, seq                     uint64
	side, plain, start, next, end int
	// lead is the most by which a start on this side can follow an end on the other.
	lead int64
	// inbox has the other side's stamps.
	inbox track.Inbox
	// room and merged hold the keys and outline of several chunks.
	room   []track.Key
	merged track.Outline
}

func (s *stretch) at(i int) track.At {
	pos, c := s.base+uint64(i), s.chunks[0]
	for n := 1; pos < c.Base(); n++ {
		c = s.chunks[n]
	}
	return track.At{Chunk: c, Index: int(pos - c.Base())}
}

func (s *stretch) label(i int) int64 { return s.keys[i].Label(s.outline.Labels.Lo) }

// seek returns the index of the first new event whose label is not below the given one, or end.
func (s *stretch) seek(label int64) int {
	if s.end == s.next || label > s.label(s.end-1) {
		return s.end
	}
	keys, at, i := s.keys[:s.end], track.KeyAt(max(label, s.label(s.next))), s.next
	for keys[i].Before(at) {
		i++
	}
	return i
}

// open makes the stretch the chunk of a side's next event.
func (s *stretch) open(side int, next track.At, by *track.Classifier) {
	c := next.Chunk
	s.chunks, s.outline, s.base = append(s.chunks[:0], c), &c.Outline, c.Base()
	s.side, s.next, s.end = side, next.Index, c.Ready()
	s.keys, s.plain = c.Keys(by)
	s.keys, s.seq = s.keys[:s.end], next.Seq()-uint64(next.Index)
}

// reachBack adds some events from before the first chunk, and reports whether they continue
// plainly into the stretch.
func (s *stretch) reachBack(by *track.Classifier) bool {
	const least, mostChunks = 32, 8
	last := s.at(0).Prev()
	if s.plain > 0 || !last.OK() || len(s.chunks) == mostChunks {
		return false
	}
	if len(s.chunks) == 1 {
		s.room, s.merged, s.outline = append(s.room[:0], s.keys...), *s.outline, &s.merged
	}
	if last.Chunk != s.chunks[len(s.chunks)-1] {
		s.chunks = append(s.chunks, last.Chunk)
		s.outline.Prepend(&last.Chunk.Outline)
	}
	keys, plain := last.Chunk.Keys(by)
	from := max(last.Index+1-max(2*s.next, least), 0)
	added := last.Index + 1 - from
	s.room = slices.Insert(s.room, 0, keys[from:from+added]...)
	s.keys, s.base, s.seq = s.room, s.base-uint64(added), s.seq-uint64(added)
	s.plain = max(plain-from, int(max(last.Track().Oldest(), s.base)-s.base))
	s.next, s.end = s.next+added, s.end+added
	return s.plain < added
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
		if c.inSlab = p.frame(h, c, s); !c.inSlab {
			return 1
		}
	}
	if !blind && !s.joined {
		p.join(h, s)
	}
	a, b := &s.sides[0], &s.sides[1]
	limit := p.from + longestSpan
	if p.fold != nil {
		limit = min(limit, p.fold.To)
	}
	if !blind {
		from := min(a.label(a.next), b.label(b.next))
		limit = min(limit, s.stops.next(from))
		if !p.ignoresUnlikely(h) {
			limit = min(limit, s.unlikely.next(from))
		}
	}
	i, j := a.seek(limit), b.seek(limit)
	if i == a.next && j == b.next {
		return 0
	}
	for side, next := range [...]int{i, j} {
		p.next[side] = s.sides[side].base + uint64(next)
		c.prev[side] = s.sides[side].at(next - 1)
		c.next[side] = c.prev[side].Next()
	}
	if blind {
		p.redo, p.current = quietly, condition{}
	}
	p.coverSwept(h, a.label(i-1), b.label(j-1), s.agreement)
	return 0
}

// steady reports whether the pair is judging, in order and outside any skew window.
func (p *pair) steady() bool {
	return p.begun && !p.window && p.disputes == nil && p.recalled && p.at >= p.mute && p.ahead == nil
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

// stops are labels, latest first.
type stops []int64

func (s stops) sort() {
	if len(s) > 1 {
		slices.Sort(s)
		slices.Reverse(s)
	}
}

// next drops the stops before a label, and returns the first that is left.
func (s *stops) next(label int64) int64 {
	for n := len(*s); n > 0; n-- {
		if *s = (*s)[:n]; (*s)[n-1] >= label {
			return (*s)[n-1]
		}
	}
	return forever
}

// frame picks the next slab, and reports whether there is one.
func (p *pair) frame(h *hand, c *cursor, s *slab) bool {
	by := &p.rule.matcher
	for i := range s.sides {
		side := &s.sides[i]
		if !c.next[i].OK() {
			return false
		}
		side.open(i, c.next[i], by)
		if side.next == 0 && !side.reachBack(by) || side.plain >= side.next {
			return false
		}
	}
	a, b := &s.sides[0], &s.sides[1]
	if !a.outline.Keyed(b.outline) {
		return false
	}
	// The side that ends first is swept to its end, if the other has an event after that.
	endA, endB := a.label(a.end-1), b.label(b.end-1)
	horizon := min(min(endA, endB)+1, max(endA, endB), p.until)
	if a.next+slabEvents < a.end && b.next+slabEvents < b.end {
		horizon = min(horizon, max(a.label(a.next+slabEvents), b.label(b.next+slabEvents)))
	}
	if horizon <= min(a.label(a.next), b.label(b.next)) {
		return false
	}
	a.cut(horizon)
	b.cut(horizon)
	if b.end > b.next && b.label(b.end-1) == endA {
		// The first side wins ties, and may have more events of that label to come.
		b.cut(endA)
	}
	events := a.end - a.next + b.end - b.next
	if !p.lookBack(a, b) {
		return false
	}
	h.work += events / 16
	s.joined, s.agreement = false, agree(a, b, p.rule.epsilon)
	return s.agreement != track.Skewed
}

// cut moves end back to the first new event whose label is not below the given one.
func (s *stretch) cut(label int64) {
	keys, at, next, end := s.keys, track.KeyAt(label), s.next, s.end
	if end > next+longCut && !keys[end-longCut].Before(at) {
		end = next + sort.Search(end-next, func(i int) bool { return !keys[next+i].Before(at) })
	}
	for end > next && !keys[end-1].Before(at) {
		end--
	}
	s.end = end
}

// lookBack widens each stretch to the swept events that the other's new ones may
// overlap. It reports whether all of those are plain.
func (p *pair) lookBack(a, b *stretch) bool {
	for {
		short := a
		if p.widen(a, b) {
			if short = b; p.widen(b, a) {
				return true
			}
		}
		if !short.reachBack(&p.rule.matcher) || !a.outline.Keyed(b.outline) {
			return false
		}
	}
}

func (p *pair) widen(s, other *stretch) bool {
	from := other.label(other.next)
	other.lead = other.outline.Lead(s.outline, from, p.rule.epsilon, p.rule.refute)
	other.lead = min(other.lead, max(other.outline.Labels.Hi-s.outline.Labels.Lo, 0))
	// Going back too far costs less than testing every event on the way.
	keys, at, start := s.keys, track.KeyAt(from-min(other.lead, from-s.outline.Labels.Lo)), s.next-1
	for !keys[start].Before(at) {
		if start == s.plain {
			return false
		}
		start = max(start-(s.next-start+3)/4, s.plain)
	}
	s.start = start
	return true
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
			agreement = max(agreement, track.AgreeAll(x, y, epsilon))
		}
	}
	return agreement
}

// clocks returns those from the last swept event to the first that stays unswept.
func (s *stretch) clocks() (clocks [2][]track.Clock) {
	first, last := s.at(s.next-1), s.at(min(s.end, len(s.keys)-1))
	if first.Chunk != last.Chunk {
		clocks[1], first = first.Chunk.Clocks(first.Index, first.Index), track.At{Chunk: last.Chunk}
	}
	clocks[0] = last.Chunk.Clocks(first.Index, last.Index)
	return clocks
}
