package track

import "github.com/skewmon/skewmon/internal/model/event"

// A copy of another store's relay may begin late, or skip some events. Unlike events that
// have expired, no predicate or summary here has ever followed a chain through those.

// followsUncopied reports whether the store never had the event before e in its stream.
func (e At) followsUncopied() bool {
	if e.Seq() == 1 || e.Pos() == 0 {
		return e.Seq() > 1
	}
	prev := e.Prev()
	return prev.OK() && (prev.Chunk.incarnation != e.Chunk.incarnation || prev.Seq()+1 != e.Seq())
}

// keptAfter returns the first event that is kept of the stream of a missing one, if it was joined further on.
func (t *Track) keptAfter(incarnation, seq uint64) (next At) {
	for i := len(t.runs) - 1; i >= 0 && t.runs[i].incarnation >= incarnation; i-- {
		if r := &t.runs[i]; r.incarnation == incarnation && r.seq <= seq {
			break
		} else if r.incarnation == incarnation {
			next = t.At(r.pos)
		}
	}
	return next
}

// precedesCopy reports whether a stamp from before its process's oldest event names one that has not merely expired.
func (s *Store) precedesCopy(stamp event.Stamp) bool {
	t := s.byName[stamp.Process]
	return t != nil && t.count > 0 && t.floor == 0
}

// bypassed reports whether a stamp names an event from before the first that is known of its process, which will not come.
func (s *Store) bypassed(stamp event.Stamp) bool {
	return !s.Holds(stamp) && !s.Awaits(stamp) && !s.lost(stamp)
}
