// Package envelope finds which pairs of a large group may have skewed clocks, without comparing each two.
//
// Each process sums up its clocks of one round in a skew.Envelope, and so does the whole group.
// While the group's do not clash with themselves, no pair is skewed. Otherwise a Tree finds those that may be.
package envelope

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
)

// mostEnvelopes is how many rounds' clocks are kept apart. Older ones are summed up together.
const mostEnvelopes = 4

// Recent sums up the clocks of the last few rounds, oldest first.
type Recent struct {
	List []skew.Envelope
	// Open says that the last is this round's.
	Open bool
	// Blurs is kept only for a whole group, and does not age.
	Blurs skew.Blurs
}

// Current returns this round's envelope, which it opens if need be.
func (s *Recent) Current() *skew.Envelope {
	if s.List == nil {
		s.List = skew.Envelopes(mostEnvelopes)
	}
	if !s.Open {
		s.Open, s.List = true, slices.Grow(s.List, 1)[:len(s.List)+1]
		s.List[len(s.List)-1].Empty()
	}
	return &s.List[len(s.List)-1]
}

// Prefetch fetches the list, or at the next depth what that points to.
func (s *Recent) Prefetch(depth int) {
	all := s.List[:cap(s.List)]
	if depth == 0 {
		prefetch.Slice(all)
		return
	}
	for i := range all {
		all[i].Prefetch()
	}
}

// Age ends a round, and drops the envelopes that end before a label.
func (s *Recent) Age(label int64) {
	for s.Open = false; len(s.List) > 0 && (s.List[0].To < label || len(s.List) >= mostEnvelopes); {
		oldest := s.List[0]
		if oldest.To >= label {
			s.List[1].Join(&oldest)
		}
		// Its memory is used again.
		n := copy(s.List, s.List[1:])
		s.List[n], s.List = oldest, s.List[:n]
	}
}

// ClashWith reports whether the clocks may be skewed against those in v.
func (s *Recent) ClashWith(v *skew.Envelope, epsilon int64) bool {
	for i := range s.List {
		if s.List[i].Clashes(v, epsilon) {
			return true
		}
	}
	return false
}

// Clash reports whether the clocks may be skewed against others, at a label or later.
func (s *Recent) Clash(o *Recent, label, epsilon int64) bool {
	for i := range s.List {
		for k := range o.List {
			if a, b := &s.List[i], &o.List[k]; min(a.To, b.To) >= label && a.Clashes(b, epsilon) {
				return true
			}
		}
	}
	return false
}

// Visit saves or restores the recent.
func (s *Recent) Visit(c *serial.Codec, near int64) {
	c.Bools(&s.Open)
	like := &skew.Envelope{}
	serial.Slice(c, &s.List, func(v *skew.Envelope) {
		v.Visit(c, near, like)
		like = v
	})
	s.Open = s.Open && len(s.List) > 0
	if c.Since(21) {
		s.Blurs.Visit(c)
	}
}
