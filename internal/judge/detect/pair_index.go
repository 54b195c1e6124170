package detect

import (
	"math"
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// classIndex joins two stretches. It takes the shorter a block at a time, with a bit for each
// event, and passes over the longer, so that a hub costs each neighbour a nanosecond an event.
//
// Which events share a class, are near in time or were ordered by a message all comes at
// random. So each is a set of bits, and only what is left of them takes a branch.
type classIndex struct {
	byClass [1 << 10]uint64
	// hits are the indexes in the longer stretch whose class is in the block.
	hits []uint16
	// begun holds the events that began before each bucket of time.
	begun [4*blockEvents + 2]uint64
	// informed holds the openings that had heard of each event of the longer stretch, or a later one.
	informed []uint64
}

const (
	blockEvents = 64
	// fewHits are not worth the tables of time and messages.
	fewHits = 3
)

// block is the events of the shorter stretch from first up to end.
type block struct {
	*stretch
	first, end int
	// opens has a bit for each that opens an interval, and closed for each that the next event closes.
	opens, closed uint64
}

func (x *classIndex) slot(k track.Key) *uint64 { return &x.byClass[k.Class()%uint16(len(x.byClass))] }

// join finds the slab's stops: the new openings that have the class of an interval
// which they may overlap.
func (x *classIndex) join(h *hand, p *pair, s *slab) {
	few, many := &s.sides[0], &s.sides[1]
	if few.end-few.start > many.end-many.start {
		few, many = many, few
	}
	s.joined, s.stops, s.unlikely = true, s.stops[:0], s.unlikely[:0]
	s.stormy = p.fold != nil || p.rule.stormy(p.at)
	few.heard, many.heard = few.heard[:0], many.heard[:0]
	for first := few.start; first < few.end; first += blockEvents {
		b := block{stretch: few, first: first, end: min(first+blockEvents, few.end)}
		x.file(&b, p.rule.near)
		if hits := x.probe(many); len(hits) > 0 {
			h.work += len(hits)/16 + x.meet(p, s, &b, many, hits)/4
		}
		x.unfile(&b, p.rule.near)
	}
	s.stops.sort()
	s.unlikely.sort()
}

// file indexes the block under each class that its events can meet.
func (x *classIndex) file(b *block, near rules.Class) {
	keys := b.keys[b.first:b.end]
	for aside := -track.Key(near); aside != track.Key(near)+1; aside++ {
		for i, k := range keys {
			// An event of class never gets no bit.
			*x.slot(k + aside) |= uint64(min(k.Class(), 1)) << (i & 63)
		}
	}
}

func (x *classIndex) unfile(b *block, near rules.Class) {
	for aside := -track.Key(near); aside != track.Key(near)+1; aside++ {
		for _, k := range b.keys[b.first:b.end] {
			*x.slot(k + aside) = 0
		}
	}
}

func (x *classIndex) probe(many *stretch) []uint16 {
	x.hits = slices.Grow(x.hits[:0], many.end-many.start)
	hits, n := x.hits[:many.end-many.start], 0
	for j, k := range many.keys[many.start:many.end] {
		found := *x.slot(k)
		hits[n] = uint16(many.start + j)
		n += int((found | -found) >> 63)
	}
	return hits[:n]
}

// meet sifts the pairs of a hit and an event of the block that may overlap, and returns how
// many there were. Each event stands for the time until the next, and the newest for all that follows.
func (x *classIndex) meet(p *pair, s *slab, b *block, many *stretch, hits []uint16) (met int) {
	if len(hits) <= fewHits {
		for _, j := range hits {
			met += p.siftAll(s, b, *x.slot(many.keys[j]), many, int(j))
		}
		return met
	}
	origin := b.keys[b.first]
	shift, last := x.fileTimes(b)
	talks := x.fileMessages(b, many)
	for _, hit := range hits {
		j := int(hit)
		k, end := many.keys[j], int64(math.MaxInt64)
		if j+1 < len(many.keys) {
			end = many.keys[j+1].Since(origin) + b.lead
		}
		over := x.begun[min(max(k.Since(origin)-many.lead, 0)>>shift, last+1)] >> 1
		left := *x.slot(k) & x.begun[min(max(end, 0)>>shift, last)+1] &^ over
		if talks {
			left &^= x.ordered(b, many, j)
		}
		if left != 0 {
			met += p.siftAll(s, b, left, many, j)
		}
	}
	return met
}

// fileTimes fills begun, whose buckets are 1<<shift ns long, up to the one after the last.
func (x *classIndex) fileTimes(b *block) (shift int, last int64) {
	keys := b.keys[b.first:b.end]
	span := keys[len(keys)-1].Since(keys[0])
	shift = bits.Len64(uint64(span) / uint64(2*len(keys)))
	last = span >> shift
	begun := x.begun[:last+2]
	clear(begun)
	for i, k := range keys {
		begun[k.Since(keys[0])>>shift+1] |= 1 << (i & 63)
	}
	for i := range last + 1 {
		begun[i+1] |= begun[i]
	}
	return shift, last
}

// fileMessages fills informed, and reports whether it is known what the two sides had heard of each other.
func (x *classIndex) fileMessages(b *block, many *stretch) bool {
	if len(many.heard) == 0 && (!many.listen(b.stretch) || !b.listen(many)) {
		many.heard = many.heard[:0]
		return false
	}
	x.informed = append(x.informed[:0], make([]uint64, many.end-many.start+2)...)
	for i := b.first; i < b.end; i++ {
		bit := uint64(1) << ((i - b.first) & 63)
		x.informed[min(max(int(b.heard[i-b.start])-many.start, 0), len(x.informed)-1)] |= bit
		b.opens |= bit & b.keys[i].OpensMask()
	}
	if b.closed = b.opens >> 1; b.stretch.opens(b.end) {
		b.closed |= 1 << ((b.end - 1 - b.first) & 63)
	}
	for j := len(x.informed) - 1; j > 0; j-- {
		x.informed[j-1] |= x.informed[j]
	}
	return true
}

// ordered returns the block's events whose intervals a direct message puts before or after event j's.
// That holds whatever the clocks say.
func (x *classIndex) ordered(b *block, many *stretch, j int) uint64 {
	heard := min(max(int(many.heard[j-many.start])-b.first, 0), blockEvents)
	before := (uint64(1)<<heard - 1) & b.closed & many.keys[j].OpensMask()
	if j+1 == len(many.keys) {
		return before
	}
	return before | x.informed[j+1-many.start]&b.opens&many.keys[j+1].OpensMask()
}
