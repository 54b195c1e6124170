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

// precedesCopy reports whether a stamp from before its process's oldest event names one that has not merely expired.
func (s *Store) precedesCopy(stamp event.Stamp) bool {
	t := s.byName[stamp.Process]
	return t != nil && t.count > 0 && t.floor == 0
}
