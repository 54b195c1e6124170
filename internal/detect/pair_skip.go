package detect

import (
	"github.com/skewmon/skewmon/internal/track"
	"github.com/skewmon/skewmon/internal/verdict"
)

const (
	// skipBatch is how far ahead the slower side is indexed at once.
	skipBatch = 96
	// skipPatience is how many steps go by after a skip that gained little.
	skipPatience = 8
)

// classIndex finds the events of one side by class.
type classIndex struct {
	// first and next hold one more than an event's offset in its stretch, or 0.
	first [4096]uint8
	next  [256]uint8
}

// stretch is the part of one side's chunk that a skip looks at. The events from
// start to next are swept, but may overlap new ones. Those up to end are new.
type stretch struct {
	chunk            *track.Chunk
	classes          []uint16
	start, next, end int
}

func (s *stretch) at(i int) track.At { return track.At{Chunk: s.chunk, Index: i} }

// seek moves end to the first new event whose label is not below the given one.
// There must be such an event at or before limit.
func (s *stretch) seek(label int64, limit int) {
	points, i := s.chunk.Points[:limit+1], s.next
	for i+8 < len(points) && points[i+8].Label < label {
		i += 8
	}
	for points[i].Label < label {
		i++
	}
	s.end = i
}

// skip sweeps, in bulk, the events that step would find nothing in: good clocks,
// known states, and no opening of the same class as an interval that it may
// overlap. It changes no verdict. It returns how many steps should go by before
// it is tried again.
func (p *pair) skip(d *Detector, c *cursor) int {
	blind := p.saturated()
	if !p.begun || p.window || p.at < p.hold || p.at < p.mute || !blind && (p.redo != none || p.current.status != verdict.Clear) {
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
		stop := min(sides[0].at(sides[0].end).Label(), sides[1].at(sides[1].end).Label())
		stop = d.index.firstMatch(&sides, stop, p.rule)
		sides[0].seek(stop, sides[0].end)
		sides[1].seek(stop, sides[1].end)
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
	if p.last = 1; c.prev[0].Label() > c.prev[1].Label() {
		p.last = 0
	}
	if blind {
		p.redo, p.current = quietly, condition{}
	}
	p.cover(d, &p.current, agreement == track.Confirmed, c.prev[p.last].Label())
	if d.work += swept / 8; swept < skipPatience/2 {
		return skipPatience
	}
	return 0
}

// frame picks the new events to look at, and reports whether there are enough.
func (p *pair) frame(c *cursor, sides *[2]stretch) bool {
	horizon, batch := min(p.until, p.from+longestSpan), int64(0)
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
		if label := next.Chunk.Points[min(newest, next.Index+skipBatch)].Label; s == 0 || label > batch {
			batch = label
		}
	}
	sides[0].seek(min(horizon, batch), sides[0].end)
	sides[1].seek(min(horizon, batch), sides[1].end)
	return sides[0].end-sides[0].next+sides[1].end-sides[1].next >= 2
}

// agree judges every clock of one stretch against every clock of the other.
func (p *pair) agree(sides *[2]stretch) track.Agreement {
	a, b := sides[0].chunk.Clocks(sides[0].next-1, sides[0].end), sides[1].chunk.Clocks(sides[1].next-1, sides[1].end)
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
		horizon := track.HorizonOf(other.at(other.next), p.rule.refute)
		clocks := other.chunk.Clocks(other.next, other.end)
		for i := 1; i < len(clocks); i++ {
			horizon.Include(&clocks[i])
		}
		var plain int
		side.classes, plain = side.chunk.Classes(&p.rule.matcher)
		for side.start = side.next - 1; side.start >= plain && !horizon.Past(side.at(side.start), p.rule.epsilon); {
			side.start--
		}
		if side.start < plain {
			return false
		}
	}
	return min(sides[0].end-sides[0].start, sides[1].end-sides[1].start) < len(classIndex{}.next)
}

// firstMatch returns the label of the first new opening that has the class of an
// interval which it may overlap, or stop if there is none before that.
func (x *classIndex) firstMatch(sides *[2]stretch, stop int64, r *rule) int64 {
	const mask = len(classIndex{}.first) - 1
	few, many := &sides[0], &sides[1]
	if few.end-few.start > many.end-many.start {
		few, many = many, few
	}
	indexed := few.classes[few.start:few.end]
	for i, class := range indexed {
		if class != never {
			slot := &x.first[int(class)&mask]
			x.next[uint8(i)], *slot = *slot, uint8(i+1)
		}
	}
	for j, class := range many.classes[many.start:many.end] {
		link := x.first[int(class)&mask]
		if link == 0 {
			continue
		}
		if j += many.start; many.chunk.Points[j].Label >= stop {
			break
		}
		for ; link != 0; link = x.next[link-1] {
			if indexed[link-1] == class {
				stop = meeting(few, few.start+int(link-1), many, j, stop, r)
			}
		}
	}
	for _, class := range indexed {
		x.first[int(class)&mask] = 0
	}
	return stop
}

// meeting lowers stop to the later of two events of equal class, if that opens a
// new interval which may overlap the other's.
func meeting(a *stretch, i int, b *stretch, j int, stop int64, r *rule) int64 {
	if a.chunk.Points[i].Label > b.chunk.Points[j].Label {
		a, i, b, j = b, j, a, i
	}
	later := &b.chunk.Points[j]
	switch {
	case later.Label >= stop:
		return stop
	case later.Label == a.chunk.Points[i].Label:
		if i < a.next && j < b.next {
			return stop
		}
	case j < b.next || later.Flags&track.Opens == 0:
		return stop
	case separate(a.at(i), b.at(j), r):
		return stop
	}
	return later.Label
}

// separate reports whether it is plain to see that the interval which x opens
// cannot overlap the time from y to its process's next event.
func separate(y, x track.At, r *rule) bool {
	afterY, afterX := track.At{Chunk: y.Chunk, Index: y.Index + 1}, track.At{Chunk: x.Chunk, Index: x.Index + 1}
	if horizon := track.HorizonOf(x, r.refute); afterY.Label() < x.Label() && horizon.Past(afterY, r.epsilon) {
		return true
	}
	// Bounded clocks that fail the epsilon test may yet make the time uncertain.
	gap := x.Point().Time - y.Point().Time
	if (gap > r.epsilon || -gap > r.epsilon) && x.Clock().Bounded() && y.Clock().Bounded() {
		return false
	}
	return afterY.Has(track.Opens) && track.Heard(afterY, x) ||
		afterX.Has(track.Opens) && y.Has(track.Opens) && track.Heard(afterX, y)
}
