package slab

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Leap is Open for a pair that has slept into a new chunk. The screen has joined the events that it missed, and they have
// left the caches. So the slab holds only each side's newest chunk, and answers for the one before by its outline.
// It reports whether there is such a slab. The pair must then sweep at once, to its first stop or to label limit.
func (s *Slab) Leap(tracks *[2]*track.Track, next *[2]uint64, r *Rule, until, limit int64) bool {
	if !s.screened {
		return false
	}
	// A sweep must pass this label to reach the newest chunks.
	entered := int64(math.MinInt64)
	for i, t := range tracks {
		side := &s.sides[i]
		if !t.IsReady(next[i]) || !side.open(t, t.ReadyEnd()-1, r.By) || side.plain > 0 {
			return false
		}
		side.side, side.next = i, int(max(next[i], side.base)-side.base)
		if side.next == 0 {
			entered = max(entered, side.label(0))
		}
	}
	if entered == math.MinInt64 || min(limit, s.stops.next(math.MinInt64), s.unlikely.next(math.MinInt64)) <= entered {
		return false
	}
	a, b := &s.sides[0], &s.sides[1]
	if !a.answerFrom(next[0]-1, r.By) || !b.answerFrom(next[1]-1, r.By) || !a.outline.Keyed(b.outline) {
		return false
	}
	if !s.findHorizon(until) || a.end == 0 || b.end == 0 {
		return false
	}
	agreement, ok := a.outline.Agree(b.outline, r.Epsilon)
	s.rule, s.joined, s.agreement = r, true, agreement
	return ok && agreement != skew.Skewed
}

// answerFrom makes the outline hold from a position on. It reports whether that is at most a chunk back, with only plain events since.
func (s *stretch) answerFrom(pos uint64, by *track.Classifier) bool {
	if s.next > 0 {
		return true
	}
	last := s.track.At(pos)
	if !last.OK() {
		return false
	}
	keys, plain := last.Chunk.Keys(by)
	if plain > last.Index || last.Chunk.Base()+uint64(len(keys)) != s.base {
		return false
	}
	s.merged = *s.outline
	s.outline = &s.merged
	s.outline.Prepend(&last.Chunk.Outline)
	return true
}
