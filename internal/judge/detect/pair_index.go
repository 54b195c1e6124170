package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// classIndex joins two stretches by class. It indexes the shorter and passes
// over the longer, so that a hub costs each neighbour a nanosecond an event.
type classIndex struct {
	// first and next chain a class's events in time order. Each holds one more
	// than an offset in the stretch, or 0.
	first [1 << 12]uint16
	next  []uint16
	// hits are the offsets in the longer stretch whose class is in the index.
	hits []uint16
}

func (x *classIndex) slot(k track.Key) *uint16 { return &x.first[k.Class()%uint16(len(x.first))] }

// join finds the slab's stops: the new openings that have the class of an interval
// which they may overlap.
func (x *classIndex) join(h *hand, p *pair, s *slab) {
	few, many := &s.sides[0], &s.sides[1]
	if few.end-few.start > many.end-many.start {
		few, many = many, few
	}
	indexed, passed := few.keys[few.start:few.end], many.keys[many.start:many.end]
	x.next, x.hits = slices.Grow(x.next[:0], len(indexed))[:len(indexed)], slices.Grow(x.hits[:0], len(passed))
	for i, k := range slices.Backward(indexed) {
		slot := x.slot(k)
		x.next[i], *slot = *slot, uint16(i+1)
	}
	if x.first[never] != 0 {
		x.dropNever(indexed)
	}
	s.joined, s.stops, s.unlikely = true, s.stops[:0], s.unlikely[:0]
	s.horizon, s.stormy = forever, p.fold != nil || p.rule.stormy(occurrence{p.at, true})
	// Hits come at random, so they are gathered without a branch. A rule on distance
	// takes a pass for each class that can meet an event's own.
	for aside := -track.Key(p.rule.near); aside != track.Key(p.rule.near)+1; aside++ {
		hits, n := x.hits[:len(passed)], 0
		for j, k := range passed {
			hits[n] = uint16(j)
			n += (int(*x.slot(k + aside)) + math.MaxUint16) >> 16
		}
		if n > 0 {
			s.warm(n)
			h.work += x.meet(p, s, few, many, hits[:n], aside) / 4
		}
	}
	for _, k := range indexed {
		*x.slot(k) = 0
	}
	few.cut(s.horizon)
	many.cut(s.horizon)
	s.stops.sort()
	s.unlikely.sort()
}

// dropNever takes out of the index the events whose states can match nothing.
func (x *classIndex) dropNever(indexed []track.Key) {
	for link := &x.first[never]; *link != 0; {
		if next := &x.next[*link-1]; indexed[*link-1].Class() == never {
			*link = *next
		} else {
			link = next
		}
	}
}

// meet sifts each of the hits that is also near in time to a partner, in the class
// aside from its own. Each event stands for the time until the next, and the newest for all
// that follows. It returns how many it looked at closely.
func (x *classIndex) meet(p *pair, s *slab, few, many *stretch, hits []uint16, aside track.Key) (near int) {
	r, a, b := p.rule, few.keys[few.start:], many.keys[many.start:]
	for _, hit := range hits {
		j := int(hit)
		if len(s.stops) >= slabStops && s.endsAt(many.label(many.start+j)) {
			break
		}
		slot := x.slot(b[j] + aside)
		for link := *slot; link != 0; link = x.next[link-1] {
			i := int(link - 1)
			if i+1 < len(a) && b[j].Since(a[i+1]) > many.lead {
				// It is over for all later hits too, unless another pass follows.
				if r.near == 0 {
					*slot = x.next[i]
				}
				continue
			}
			if j+1 < len(b) && a[i].Since(b[j+1]) > few.lead {
				break
			}
			if !r.meets(a[i].Class(), b[j].Class()) {
				continue
			}
			near++
			earlier, y, later, opening := few, few.start+i, many, many.start+j
			if !earlier.sweptBefore(y, later, opening) {
				earlier, y, later, opening = later, opening, earlier, y
			}
			if opening >= later.next && later.keys[opening].Opens() {
				p.sift(s, earlier, y, later, opening)
			}
		}
	}
	return near
}

// sweptBefore reports whether the sweep passes event i before the other side's event j.
func (s *stretch) sweptBefore(i int, other *stretch, j int) bool {
	return s.keys[i].Since(other.keys[j]) < int64(1-s.side)
}
