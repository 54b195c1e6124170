package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// mostEnvelopes is how many rounds' clocks are kept apart. Older ones are summed up together.
const mostEnvelopes = 4

// envelopes sum up recent clocks, oldest first.
type envelopes struct {
	list []track.Envelope
	// open says that the last is this round's.
	open bool
	// blurs is kept only for a whole group, and does not age.
	blurs track.Blurs
}

func (s *envelopes) current() *track.Envelope {
	if s.list == nil {
		s.list = track.Envelopes(mostEnvelopes)
	}
	if !s.open {
		s.open, s.list = true, slices.Grow(s.list, 1)[:len(s.list)+1]
		s.list[len(s.list)-1].Empty()
	}
	return &s.list[len(s.list)-1]
}

// prefetch fetches the list, or at the next depth what that points to.
func (s *envelopes) prefetch(depth int) {
	all := s.list[:cap(s.list)]
	if depth == 0 {
		prefetch.Slice(all)
		return
	}
	for i := range all {
		all[i].Prefetch()
	}
}

// age ends a round, and drops the envelopes that end before a label.
func (s *envelopes) age(label int64) {
	for s.open = false; len(s.list) > 0 && (s.list[0].To < label || len(s.list) >= mostEnvelopes); {
		oldest := s.list[0]
		if oldest.To >= label {
			s.list[1].Join(&oldest)
		}
		// Its memory is used again.
		n := copy(s.list, s.list[1:])
		s.list[n], s.list = oldest, s.list[:n]
	}
}

func (s *envelopes) clashWith(v *track.Envelope, epsilon int64) bool {
	for i := range s.list {
		if s.list[i].Clashes(v, epsilon) {
			return true
		}
	}
	return false
}

// clash reports whether the clocks may be skewed against others, at a label or later.
func (s *envelopes) clash(o *envelopes, label, epsilon int64) bool {
	for i := range s.list {
		for k := range o.list {
			if a, b := &s.list[i], &o.list[k]; min(a.To, b.To) >= label && a.Clashes(b, epsilon) {
				return true
			}
		}
	}
	return false
}

func (s *envelopes) visit(c *serial.Codec, near int64) {
	c.Bools(&s.open)
	like := &track.Envelope{}
	serial.Slice(c, &s.list, func(v *track.Envelope) {
		v.Visit(c, near, like)
		like = v
	})
	s.open = s.open && len(s.list) > 0
	if c.Since(21) {
		s.blurs.Visit(c)
	}
}

// envelopeTree finds the guests whose clocks clash with an envelope, in time that follows
// how many they are. It is built only in a round that needs it.
type envelopeTree struct {
	leaves []guestEnvelope
	// Node i sums up nodes 2i and 2i+1. The nodes from len(leaves) on are the leaves.
	nodes []track.Envelope
}

type guestEnvelope struct {
	*track.Envelope
	guest *guest
}

func (t *envelopeTree) node(i int) *track.Envelope {
	if i >= len(t.leaves) {
		return t.leaves[i-len(t.leaves)].Envelope
	}
	return &t.nodes[i]
}

// build takes in the envelopes that clash with the sum of those that will be searched for.
func (t *envelopeTree) build(j *join, sum *track.Envelope, epsilon int64) {
	j.eachGuest((*guest).prefetchClocks, func(g *guest) {
		for i := 0; i < len(g.clocks.list) && !g.loose; i++ {
			if own := &g.clocks.list[i]; own.Clashes(sum, epsilon) {
				t.leaves = append(t.leaves, guestEnvelope{own, g})
			}
		}
	})
	// Old envelopes are wide, since clocks drift. Side by side they are passed over by their time.
	slices.SortFunc(t.leaves, func(a, b guestEnvelope) int { return cmp.Compare(a.To, b.To) })
	t.nodes = make([]track.Envelope, len(t.leaves))
	for i := len(t.leaves) - 1; i > 0; i-- {
		t.nodes[i].Join(t.node(2 * i))
		t.nodes[i].Join(t.node(2*i + 1))
	}
}

// search calls found for each guest's envelope that clashes with v.
func (t *envelopeTree) search(v *track.Envelope, epsilon int64, found func(*guest)) {
	if len(t.leaves) == 0 {
		return
	}
	var descend func(i int)
	descend = func(i int) {
		switch {
		case !v.Clashes(t.node(i), epsilon):
		case i >= len(t.leaves):
			found(t.leaves[i-len(t.leaves)].guest)
		default:
			descend(2 * i)
			descend(2*i + 1)
		}
	}
	descend(1)
}
