package slab

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// stretch is the part of one side that a slab looks at. The events from start to next
// are swept, but may overlap new ones. Those up to end are new.
type stretch struct {
	// keys has one for each event that is ready. Those from index first on are in chunk newest.
	keys    []track.Key
	newest  *track.Chunk
	outline *track.Outline
	// beside is the other side's newest chunk.
	beside *track.Chunk
	// near is any label of theirs.
	near int64
	// base and seq are the position and number of the first key, and plain the index from which no event is odd.
	base, seq                            uint64
	side, plain, first, start, next, end int
	// lead is the most by which a start on this side can follow an end on the other.
	lead int64
	// inbox has the other side's stamps.
	inbox track.Inbox
	// If it reaches into older chunks, which come newest first, room and merged hold the keys and outline of all.
	older  []*track.Chunk
	room   []track.Key
	merged track.Outline
}

func (s *stretch) at(i int) track.At {
	if i >= s.first {
		return track.At{Chunk: s.newest, Index: i - s.first}
	}
	pos := s.base + uint64(i)
	c := s.older[slices.IndexFunc(s.older, func(c *track.Chunk) bool { return c.Base() <= pos })]
	return track.At{Chunk: c, Index: int(pos - c.Base())}
}

func (s *stretch) label(i int) int64 { return s.keys[i].Label(s.near) }

// has reports whether a position is that of one of its new events.
func (s *stretch) has(pos uint64) bool {
	return s.base+uint64(s.next) <= pos && pos < s.base+uint64(s.end)
}

// open makes the stretch the chunk of a side's next event, and reports whether that follows a plain one.
func (s *stretch) open(next, other track.At, by *track.Classifier) bool {
	c := next.Chunk
	if c == nil || !other.OK() {
		return false
	}
	keys, plain := c.KeysBeside(by, other.Chunk)
	s.keys = keys[:c.Ready()]
	s.newest, s.beside = c, other.Chunk
	s.outline = &c.Outline
	s.near, s.base, s.seq = c.Outline.Labels.Lo, c.Base(), next.Seq()-uint64(next.Index)
	s.plain, s.first, s.next, s.end = plain, 0, next.Index, len(s.keys)
	return (s.next > 0 || s.reachBack(by)) && s.plain < s.next
}

// reachBack adds some events from before the first, and reports whether they continue
// plainly into the stretch.
func (s *stretch) reachBack(by *track.Classifier) bool {
	const least, mostChunks = 32, 7
	last := s.at(0).Prev()
	if s.plain > 0 || !last.OK() || s.first > 0 && len(s.older) == mostChunks {
		return false
	}
	if s.first == 0 {
		s.older, s.room, s.merged, s.outline = s.older[:0], append(s.room[:0], s.keys...), *s.outline, &s.merged
	}
	if !slices.Contains(s.older, last.Chunk) {
		s.older = append(s.older, last.Chunk)
		s.outline.Prepend(&last.Chunk.Outline)
	}
	keys, plain := last.Chunk.KeysBeside(by, s.beside)
	from := max(last.Index+1-max(2*s.next, least), 0)
	added := last.Index + 1 - from
	s.room = slices.Insert(s.room, 0, keys[from:from+added]...)
	s.keys, s.base, s.seq = s.room, s.base-uint64(added), s.seq-uint64(added)
	s.plain = max(plain-from, int(max(last.Track().Oldest(), s.base)-s.base))
	s.first, s.next, s.end = s.first+added, s.next+added, s.end+added
	return s.plain < added
}

// seek returns the index of the first new event whose label is not below the given one, or end.
func (s *stretch) seek(label int64) int {
	keys, at, i := s.keys[:s.end], track.KeyAt(max(label, s.outline.Labels.Lo)), s.next
	for i < len(keys) && keys[i].Before(at) {
		i++
	}
	return i
}

// cut moves end back to the first new event whose label is not below the given one.
func (s *stretch) cut(label int64) {
	const many = 16
	keys, at, next, end := s.keys, track.KeyAt(label), s.next, s.end
	if end > next+many && !keys[end-many].Before(at) {
		end = next + sort.Search(end-next, func(i int) bool { return !keys[next+i].Before(at) })
	}
	for end > next && !keys[end-1].Before(at) {
		end--
	}
	s.end = end
}

// widen moves start back to a swept event before a label, and reports whether all from there are plain.
func (s *stretch) widen(label int64) bool {
	// Going back too far costs less than testing every event on the way.
	keys, at, start := s.keys, track.KeyAt(label), s.next-1
	for !keys[start].Before(at) {
		if start == s.plain {
			return false
		}
		start = max(start-(s.next-start+3)>>2, s.plain)
	}
	s.start = start
	return true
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

func (s *stretch) prefetch() {
	if s.end > s.first {
		s.newest.Prefetch(max(s.start-s.first, 0), s.end-s.first)
	}
}
