package detect

import "github.com/skewmon/skewmon/internal/judge/track"

// sift adds a stop to the slab, unless it takes no walk to see that the interval in force
// after event y did not overlap the one that opens later.
func (p *pair) sift(s *slab, earlier *stretch, y int, later *stretch, opening int) {
	measured := earlier.outline.Measured() && later.outline.Measured()
	switch end := y + 1; {
	case earlier.opens(end):
		if measured && later.hasHeard(opening, earlier, end) {
			return
		}
		e, x := earlier.at(end), later.at(opening)
		if s.stormy && unlikelyToMeet(e, x) {
			s.unlikely = append(s.unlikely, later.label(opening))
			return
		}
		if p.plainlyBefore(earlier.side, e, x, !measured) {
			return
		}
	case end < earlier.end && earlier.sweptBefore(end, later, opening):
		// A later event of the same interval stands for it.
		return
	}
	// Labels are only as good as the bounds, so the later one may really have come first.
	if end := opening + 1; measured && later.opens(end) && earlier.opens(y) && earlier.hasHeard(y, later, end) {
		return
	}
	s.stops = append(s.stops, later.label(opening))
}

func (s *stretch) opens(i int) bool { return i < len(s.keys) && s.keys[i].Opens() }

// hasHeard reports whether a message from the other side's event j, or after it, came straight
// to this side by its event i. That orders them whatever the clocks say.
func (s *stretch) hasHeard(i int, other *stretch, j int) bool {
	seq := other.seq + uint64(j)
	if s.heard >= seq && s.heardAt <= i {
		return true
	}
	e := s.at(i)
	if s.peerIn != e.Chunk {
		s.peer, s.peerIn = e.Chunk.PeerOf(other.chunks[0]), e.Chunk
	}
	s.heard, s.heardAt = e.NewestHeard(s.peer, other.seq+uint64(len(other.keys))), i
	return s.heard >= seq
}

// unlikelyToMeet reports whether an interval that closes at end can be at most an unlikely
// violation with one that has the given opening.
func unlikelyToMeet(end, opening track.At) bool {
	last, known := end.Estimate()
	first, alsoKnown := opening.Estimate()
	return known && alsoKnown && last.Ref == first.Ref && last.OnRef < first.OnRef && !track.MayPrecede(opening, end)
}
