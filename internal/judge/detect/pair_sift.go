package detect

import (
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// siftAll sifts event j of the longer stretch with each of a set of the block's, and returns how many were near.
func (p *pair) siftAll(s *slab, b *block, set uint64, many *stretch, j int) (near int) {
	for ; set != 0; set &= set - 1 {
		earlier, y, later, opening := b.stretch, b.first+bits.TrailingZeros64(set), many, j
		if !earlier.sweptBefore(y, later, opening) {
			earlier, y, later, opening = later, opening, earlier, y
		}
		k := later.keys[opening]
		if opening < later.next || !k.Opens() || !p.rule.meets(k.Class(), earlier.keys[y].Class()) ||
			y+1 < len(earlier.keys) && k.Since(earlier.keys[y+1]) > later.lead {
			continue
		}
		near++
		p.sift(s, earlier, y, later, opening)
	}
	return near
}

// sweptBefore reports whether the sweep passes event i before the other side's event j.
func (s *stretch) sweptBefore(i int, other *stretch, j int) bool {
	return s.keys[i].Since(other.keys[j]) < int64(1-s.side)
}

// sift adds a stop to the slab, unless it takes no walk to see that the interval in force
// after event y was over before the other side's opening.
func (p *pair) sift(s *slab, earlier *stretch, y int, later *stretch, opening int) {
	switch end := y + 1; {
	case earlier.opens(end):
		e, x := earlier.at(end), later.at(opening)
		if s.stormy && unlikelyToMeet(e, x) {
			s.unlikely = append(s.unlikely, later.label(opening))
			return
		}
		if p.plainlyBefore(earlier.side, e, x) {
			return
		}
	case end < earlier.end && earlier.sweptBefore(end, later, opening):
		// A later event of the same interval stands for it.
		return
	}
	s.stops = append(s.stops, later.label(opening))
}

func (s *stretch) opens(i int) bool { return i < len(s.keys) && s.keys[i].Opens() }

// listen fills heard, and reports whether the side's chunks keep what it takes.
func (s *stretch) listen(other *stretch) bool {
	if !s.outline.Measured() {
		return false
	}
	s.heard = slices.Grow(s.heard[:0], s.end-s.start)[:s.end-s.start]
	for i := s.start; i < s.end; {
		e := s.at(i)
		n := min(s.end-i, len(e.Chunk.Points)-e.Index)
		if !e.ListHeard(s.heard[i-s.start:][:n], other.chunks[0], other.seq, len(other.keys)) {
			return false
		}
		i += n
	}
	return true
}

// unlikelyToMeet reports whether an interval that closes at end can be at most an unlikely
// violation with one that has the given opening.
func unlikelyToMeet(end, opening track.At) bool {
	last, known := end.Estimate()
	first, alsoKnown := opening.Estimate()
	return known && alsoKnown && last.Ref == first.Ref && last.OnRef < first.OnRef && !track.MayPrecede(opening, end)
}
