package slab

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// An index has room for indexRoom consecutive events, and takes up to mostProbes at once.
	indexRoom, mostProbes = 1 << 12, 1<<8 - 1
	// mostHits bounds the pairs of equal class that one pass may find.
	mostHits = 2048

	never = uint16(rules.Never)
)

// classIndex chains some consecutive events of one process by class. It is only a cache: a join
// finds the same whatever an earlier one has left in it.
// Which probes hit comes at random, so each stage lists what is left without a branch.
type classIndex struct {
	of *track.Track
	by *track.Classifier
	// It holds the events at the offsets from up to to, which count from position origin.
	origin   uint64
	from, to int
	// Links below base are left from earlier uses, which spares clearing them.
	base   link
	last   [1 << 11]link
	before [indexRoom]link
}

// link is a base plus a multiple of linkStep, which is an offset. In a hit, the low byte is the index of a probe.
type link uint32

const linkStep = 1 << 8

func (l link) offset() int { return int(l / linkStep % indexRoom) }

func (l link) probe() int { return int(l % linkStep) }

// hitList has room for the links that one pass may find, and for those that it finds before it gives up.
type hitList [2 * mostHits]link

func (x *classIndex) slot(k track.Key) *link { return &x.last[k.Class()%uint16(len(x.last))] }

// carry is what a link in use must be added to, to reach 1<<32.
func (x *classIndex) carry() uint64 { return 1<<32 - uint64(x.base) }

func (x *classIndex) clear() {
	x.of, x.base = nil, x.base+indexRoom*linkStep
	if x.base == 0 {
		x.last, x.base = [len(x.last)]link{}, indexRoom*linkStep
	}
}

// restart empties the index, and leaves room on both sides of the events of a stretch from i up to j.
func (x *classIndex) restart(s *stretch, by *track.Classifier, i, j int) {
	x.clear()
	x.from = (indexRoom - (j - i)) >> 1
	x.of, x.by, x.origin, x.to = s.track, by, s.base+uint64(i-x.from), x.from
}

// include makes the index hold at least the events of a stretch from i up to j.
func (x *classIndex) include(s *stretch, by *track.Classifier, i, j int) {
	shift := int(s.base - x.origin)
	if from, to := i+shift, j+shift; x.of != s.track || x.by != by || from > x.to || to < x.from || from < 0 || to > indexRoom {
		x.restart(s, by, i, j)
		shift = x.from - i
	} else if from < x.from {
		x.file(s.keys[i:x.from-shift], from)
		x.from = from
	}
	if to := j + shift; to > x.to {
		x.file(s.keys[x.to-shift:j], x.to)
		x.to = to
	}
}

// file adds keys, of which the first has the given offset.
func (x *classIndex) file(keys []track.Key, offset int) {
	first := x.base + link(offset)*linkStep
	next, before := first, x.before[offset:][:len(keys)]
	for i, k := range keys {
		slot := x.slot(k)
		before[i], *slot = *slot, next
		next += linkStep
	}
	// The states of class never can match nothing.
	for l := &x.last[never]; *l-first < next-first; {
		if i := l.offset() - offset; keys[i].Class() == never {
			*l = before[i]
		} else {
			l = &before[i]
		}
	}
}

// probe lists the keys for which an event is filed in the class aside from their own.
//
//go:noinline
func (x *classIndex) probe(hits *hitList, keys []track.Key, aside track.Key, carry uint64) (n uint64) {
	_, _ = x.last[0], hits[0]
	for j, k := range keys {
		hit := *x.slot(k + aside) + link(j)
		hits[uint8(n)] = hit
		n += (uint64(hit) + carry) >> 32
	}
	return n
}

// follow adds the rest of the chains of n hits. It gives up once it has over mostHits.
//
//go:noinline
func (x *classIndex) follow(hits *hitList, n, carry uint64) uint64 {
	const room = uint64(len(hits))
	_, _ = x.last[0], hits[0]
	for k := uint64(0); k < n && k < mostHits; k++ {
		hit := hits[k]
		next := x.before[hit.offset()] + hit%linkStep
		hits[n%room] = next
		n += (uint64(next) + carry) >> 32
	}
	return n
}
