package detect

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/upgrade/first/track"
)

// classIndex joins two stretches by class. It indexes the shorter and passes
// over the longer, so that a hub costs each neighbour a nanosecond an event.
type classIndex struct {
	// first and next chain a class's events in time order. Each holds one more
	// than an offset in the stretch, or 0.
	first [1 << 12]uint8
	next  [256]uint8
	// hits are the offsets in the longer stretch whose class is in the index.
	hits []uint16
}

func (x *classIndex) slot(k track.Key) *uint8 { return &x.first[k.Class()%uint16(len(x.first))] }

// firstMatch returns the label of the first new opening that has the class of an
// interval which it may overlap, if there is one.
func (x *classIndex) firstMatch(sides *[2]stretch, p *pair) (stop int64, found bool) {
	few, many, stop := &sides[0], &sides[1], int64(math.MaxInt64)
	if few.end-few.start > many.end-many.start {
		few, many = many, few
	}
	indexed := few.keys[few.start:few.end]
	for i, k := range slices.Backward(indexed) {
		if k.Class() != never {
			slot := x.slot(k)
			x.next[uint8(i)], *slot = *slot, uint8(i+1)
		}
	}
	// Hits come at random, so they are gathered without a branch. A rule on distance
	// takes a pass for each class that can meet an event's own.
	passed := many.keys[many.start:many.end]
	x.hits = slices.Grow(x.hits[:0], len(passed))
	for aside := -track.Key(p.rule.near); aside != track.Key(p.rule.near)+1; aside++ {
		hits, n := x.hits[:len(passed)], 0
		for j, k := range passed {
			hits[n] = uint16(j)
			n += (int(*x.slot(k + aside)) + 255) >> 8
		}
		if n > 0 {
			stop = x.nearest(few, many, hits[:n], aside, stop, p)
		}
	}
	for _, k := range indexed {
		*x.slot(k) = 0
	}
	return stop, stop != math.MaxInt64
}

// nearest lowers stop to the first of the hits, whose partners are in the class
// aside from their own, that is also near in time. Each event stands
// for the time until the next, and the newest for all that follows.
func (x *classIndex) nearest(few, many *stretch, hits []uint16, aside track.Key, stop int64, p *pair) int64 {
	r, a, b := p.rule, few.keys[few.start:], many.keys[many.start:]
	for _, hit := range hits {
		j := int(hit)
		if many.label(many.start+j) >= stop {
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
			if !r.meets(a[i].Class(), b[j].Class()) || few.start+i < few.next && many.start+j < many.next {
				continue
			}
			if label, ok := p.meeting(few, few.start+i, many, many.start+j); ok {
				stop = min(stop, label)
			}
		}
	}
	return stop
}

// meeting returns the label of the later opening of the intervals in force after
// two events, unless that is swept already or they are plainly apart.
func (p *pair) meeting(a *stretch, i int, b *stretch, j int) (label int64, ok bool) {
	x, y := a.at(i).Opening(), b.at(j).Opening()
	if (x.Chunk != a.chunk || x.Index < a.next) && (y.Chunk != b.chunk || y.Index < b.next) {
		return 0, false
	}
	over := i+1 < len(a.keys) && p.plainlyBefore(a.side, x, a.at(i+1), y) || j+1 < len(b.keys) && p.plainlyBefore(b.side, y, b.at(j+1), x)
	return max(x.Label(), y.Label()), !over
}
