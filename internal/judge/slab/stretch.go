package slab

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// stretch is the part of one side that a slab looks at. The events from start to next
// are swept, but may overlap new ones. Those up to end are new.
type stretch struct {
	track *track.Track
	// keys has one for each event that is ready. Those from index first on are in chunk newest.
	keys    []track.Key
	newest  *track.Chunk
	outline *skew.Outline
	// base is the position of the first key, and plain the index from which no event is odd.
	base                                 uint64
	side, plain, first, start, next, end int
	// lead is the least difference of keys by which a start on this side cannot follow an end on the other.
	lead track.Key
	// inbox has the other side's stamps, once it is opened.
	opened bool
	inbox  track.Inbox
	known  *track.KnownSender
	// If it reaches into older chunks, which come newest first, the end of room holds the keys of all, and merged their outline.
	older  []*track.Chunk
	room   []track.Key
	merged skew.Outline
}

func (s *stretch) at(i int) track.At {
	if uint(i-s.first) < uint(len(s.newest.Points)) {
		return track.At{Chunk: s.newest, Index: i - s.first}
	}
	return s.track.At(s.base + uint64(i))
}

func (s *stretch) label(i int) int64 { return s.keys[i].Label(s.outline.Labels.Lo) }

// has reports whether a position is that of one of its new events.
func (s *stretch) has(pos uint64) bool {
	return s.base+uint64(s.next) <= pos && pos < s.base+uint64(s.end)
}

// open makes the stretch the chunk of a side's next event, if that is ready.
func (s *stretch) open(t *track.Track, next uint64, by *track.Classifier) bool {
	c, keys, plain := t.ReadyKeys(next, by)
	if c == nil {
		return false
	}
	s.track, s.keys, s.newest, s.outline = t, keys, c, &c.Outline
	s.base, s.plain, s.first, s.next, s.end = c.Base(), plain, 0, int(next-c.Base()), len(keys)
	return true
}

// findPlain is for a chunk that has odd events, or begins with the next. It reports whether that one follows a plain event.
func (s *stretch) findPlain(other *stretch, by *track.Classifier) bool {
	_, s.plain = s.newest.KeysBeside(by, other.newest)
	return (s.next > 0 || s.reachBack(other, by)) && s.plain < s.next
}

// reachBack adds some events from before the first, and reports whether they continue
// plainly into the stretch.
func (s *stretch) reachBack(other *stretch, by *track.Classifier) bool {
	const least, mostChunks = 32, 7
	last := s.track.At(s.base - 1)
	if s.plain > 0 || !last.OK() || s.first > 0 && len(s.older) == mostChunks {
		return false
	}
	keys, plain := last.Chunk.KeysBeside(by, other.newest)
	from := max(last.Index+1-max(2*s.next, least), 0)
	added := last.Index + 1 - from
	if s.first == 0 || len(s.room) < added+len(s.keys) {
		s.room = slices.Grow(s.room[:0], added+len(s.keys))
		s.room = s.room[:cap(s.room)]
		copy(s.room[len(s.room)-len(s.keys):], s.keys)
	}
	if s.first == 0 {
		s.merged = *s.outline
		s.older, s.outline = s.older[:0], &s.merged
	}
	if !slices.Contains(s.older, last.Chunk) {
		s.older = append(s.older, last.Chunk)
		s.outline.Prepend(&last.Chunk.Outline)
	}
	s.keys, s.base = s.room[len(s.room)-len(s.keys)-added:], s.base-uint64(added)
	copy(s.keys, keys[from:from+added])
	s.plain = max(plain-from, int(max(s.track.Oldest(), s.base)-s.base))
	s.first, s.next, s.end = s.first+added, s.next+added, s.end+added
	return s.plain < added
}

// seek returns the index of the first new event whose label is not below the given one, or end.
func (s *stretch) seek(label int64) int {
	at, end := track.KeyAt(max(label, s.outline.Labels.Lo)), s.end
	// In a backlog the chunk goes on far past the slab, and no cache holds the rest.
	if near := s.next + likelyEvents; near < end && !s.keys[near].Before(at) {
		end = near
	}
	return firstFrom(s.keys[:end], s.next, at)
}

// firstFrom returns the index of the first key from i on that is not before the given one.
func firstFrom(keys []track.Key, i int, at track.Key) int {
	const few = 8
	// A pair that has slept wakes for one of the newest events, and the others have left the caches.
	for back := few; len(keys)-back > i; back += back >> 1 {
		recent := len(keys) - back
		if keys[recent].Before(at) {
			i = recent
			break
		}
		keys = keys[:recent]
	}
	for n := len(keys) - i; n > few; n -= n >> 1 {
		i += n >> 1 & int(int64(keys[i+n>>1]-at)>>63)
	}
	for uint(i) < uint(len(keys)) && keys[i].Before(at) {
		i++
	}
	return i
}

// widen moves start back to a swept event before a key, and reports whether all from there are plain.
func (s *stretch) widen(at track.Key) bool {
	// Going back too far costs less than testing every event on the way.
	keys, start := s.keys, s.next-1
	for !keys[start].Before(at) {
		if start == s.plain {
			return false
		}
		start = max(start-(s.next-start+7)>>2, s.plain)
	}
	s.start = start
	return true
}

// clocks returns those from the last swept event to the first that stays unswept.
func (s *stretch) clocks() (clocks [2][]skew.Clock) {
	first, last := s.at(s.next-1), s.at(min(s.end, len(s.keys)-1))
	if first.Chunk != last.Chunk {
		clocks[1], first = first.Chunk.Clocks(first.Index, first.Index), track.At{Chunk: last.Chunk}
	}
	clocks[0] = last.Chunk.Clocks(first.Index, last.Index)
	return clocks
}

func (s *stretch) prefetch() {
	if s.end > s.first {
		s.newest.Prefetch(max(s.start-s.first, 0), s.end-s.first)
	}
}
