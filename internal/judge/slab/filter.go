package slab

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/simd"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Filter is what a join knows of its rule and its pair of processes.
type Filter struct {
	// Chains has the newest chain of messages found from each side to the other, or is nil.
	Chains *[2]track.Chain
	// Near is how far apart the classes of two states that match can be.
	Near rules.Class
	// Refute says that clock bounds may set intervals apart, and Stormy that unlikely violations may fold.
	Refute, Stormy bool
	// Link is the pair's, either way round. Only a rule with a Distance needs it.
	Link *rules.Link
	// These are the rule's.
	sharing  *track.Classifier
	distance *rules.Distance
}

// PlainlyBefore reports whether end, of side s, closes an interval, and it takes no
// walk to see that it came before the other side's opening. With direct it also looks
// for a message straight from the one to the other.
func (f Filter) PlainlyBefore(s int, end, opening track.At, direct bool) bool {
	if !end.Has(track.Opens) {
		return false
	}
	if order := track.Compare(end, opening); order == skew.After || order == skew.Before && f.Refute {
		return order == skew.Before
	}
	return f.Chains != nil && f.Chains[s].Orders(end, opening) || direct && track.Heard(end, opening)
}

// siftAll sifts what narrow has kept. Where bounds are wide, a direct message settles nine in ten.
func (s *Slab) siftAll(near []link, filed, probes *stretch, shift, from int) {
	if s.sifted == 0 {
		s.measured = filed.outline.Measured() && probes.outline.Measured()
		filed.opened, probes.opened, filed.known, probes.known = false, false, nil, nil
	}
	s.sifted += len(near)
	pairs := slices.Grow(s.near[:0], len(near))[:len(near)]
	for k, hit := range near {
		pairs[k] = uint32((hit.offset()-shift)<<16 + hit.probe() + from)
	}
	s.near = pairs
	for _, two := range s.unheard(pairs, filed, probes) {
		s.siftTwo(filed, int(two>>16), probes, int(uint16(two)))
	}
}

// unheard drops, in bulk, most of the candidates that a direct message settles. Each has the indexes of a filed event and of a probe, in 16 bits each.
func (s *Slab) unheard(near []uint32, filed, probes *stretch) []uint32 {
	const several = 3
	if !s.measured || len(near) < several {
		return near
	}
	return filed.unheard(probes.unheard(near, filed, s.searches[:]), probes, s.searches[:])
}

func (s *Slab) siftTwo(a *stretch, i int, b *stretch, j int) {
	// Which side comes first is random, and an index costs less than a branch.
	sides, at := [2]*stretch{a, b}, [2]int{i, j}
	first := uint64(int64(b.side)-1+b.keys[j].Since(a.keys[i])) >> 63
	earlier, y, later, opening := sides[first], at[first], sides[first^1], at[first^1]
	if opening >= later.next && (!s.measured || !later.hasHeard(opening, earlier, y+1)) {
		s.sift(earlier, y, later, opening)
	}
}

// sift adds a stop to the slab, unless it takes no walk to see that the interval in force
// after event y did not overlap one that opens later.
func (s *Slab) sift(earlier *stretch, y int, later *stretch, opening int) {
	if !later.opens(opening) || !rules.Meet(rules.Class(earlier.keys[y].Class()), rules.Class(later.keys[opening].Class()), s.filter.Near) {
		return
	}
	if s.filter.sharing != nil && !s.shares(later.at(opening), earlier.at(y)) {
		return
	}
	// Labels are only as good as the bounds, so the later one may really have come first.
	if s.measured && earlier.opens(y) && earlier.hasHeard(y, later, opening+1) {
		return
	}
	if d := s.filter.distance; d != nil && d.Exceeded(s.filter.Link, later.at(opening).State(), earlier.at(y).State()) {
		return
	}
	switch end := y + 1; {
	case earlier.opens(end) && s.measured && !earlier.sweptBefore(end, later, opening):
		// Their labels overlap, so it is not worth fetching their clocks.
	case earlier.opens(end):
		e, x := earlier.at(end), later.at(opening)
		if s.filter.PlainlyBefore(earlier.side, e, x, !s.measured) {
			return
		}
		if s.filter.Stormy && track.UnlikelyToMeet(e, x) {
			s.unlikely = append(s.unlikely, stopAt(later, opening, earlier, y))
			return
		}
	case end < earlier.end && earlier.sweptBefore(end, later, opening):
		// A later event of the same interval stands for it.
		return
	}
	s.stops = append(s.stops, stopAt(later, opening, earlier, y))
	earlier.newest.PrefetchEvent(y - earlier.first)
	later.newest.PrefetchEvent(opening - later.first)
}

// sweptBefore reports whether the sweep passes event i before the other side's event j.
func (s *stretch) sweptBefore(i int, other *stretch, j int) bool {
	return s.keys[i].Since(other.keys[j]) < int64(1-s.side)
}

func (s *stretch) opens(i int) bool { return i < len(s.keys) && s.keys[i].Opens() }

// hasHeard reports whether the other side's event j opens an interval, and a message from then or after
// came straight to this side by its event i. That orders them whatever the clocks say. It takes stamps on trust.
func (s *stretch) hasHeard(i int, other *stretch, j int) bool {
	if !other.opens(j) {
		return false
	}
	s.openInbox(other)
	return s.inbox.Has(i, other.seq(j))
}

// unheard is Inbox.Unheard for this side's receipts.
func (s *stretch) unheard(pairs []uint32, other *stretch, scratch []simd.Search) []uint32 {
	s.openInbox(other)
	return s.inbox.Unheard(pairs, s.keys, other.keys, other.seq(0), scratch)
}

func (s *stretch) openInbox(other *stretch) {
	if !s.opened {
		s.opened = true
		s.inbox.Open(s.newest, other.newest, s.base, s.known)
	}
}

func (s *stretch) seq(i int) uint64 { return track.At{Chunk: s.newest, Index: i - s.first}.Seq() }
