package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
)

const (
	// A tile has up to tileSide events of each side, so that a byte is an index that needs no check.
	tileSide = 64
	// tileProbes is less, as the pairs in a tile grow with its square.
	tileProbes = 32
)

// classIndex finds the events of equal class and near time in a tile: a few of each side.
// Which those are comes at random, so each stage lists what is left without a branch.
type classIndex struct {
	// filed and probes are the tile's keys. Each ends with one more, which is when the last is over.
	filed, probes [1 << 8]track.Key
	// last and before chain a class's filed events, newest first. A link is an index plus
	// base. Lower ones are left from earlier tiles, which spares clearing them.
	last   [1 << 12]uint16
	before [1 << 8]uint16
	base   uint16
	hits   [2 * tileSide * tileProbes]candidate
	near   [2 * tileSide * tileProbes]candidate
}

// candidate is a link to a filed event, above the index of a probe.
type candidate uint32

func (c candidate) filed() uint8 { return uint8(c >> 8) }
func (c candidate) probe() uint8 { return uint8(c) }

// load copies n keys from index i on, and the one at which the last of them is over.
// A side's newest event stands for all that follows, and no other in a slab is later.
func load(to *[1 << 8]track.Key, keys []track.Key, i, n int) {
	copy(to[:n], keys[i:])
	to[uint8(n)] = keys[min(i+n, len(keys)-1)]
}

func (x *classIndex) slot(k track.Key) *uint16 { return &x.last[k.Class()%uint16(len(x.last))] }

// file indexes the first n of x.filed.
func (x *classIndex) file(n uint8) {
	const step = 1 << 8
	if x.base > math.MaxUint16-2*step {
		x.last, x.base = [len(x.last)]uint16{}, 0
	}
	x.base += step
	base := x.base
	for i := range n {
		slot := x.slot(x.filed[i])
		x.before[i] = *slot
		*slot = base | uint16(i)
	}
	// The states of class never can match nothing.
	for link := &x.last[never]; *link >= base; {
		if i := uint8(*link); x.filed[i].Class() == never {
			*link = x.before[i]
		} else {
			link = &x.before[i]
		}
	}
}

// probe lists those of the first n probes for which an event is filed in the class aside from their own.
func (x *classIndex) probe(n uint8, aside track.Key) (hits uint64) {
	below := uint64(x.base) - 1
	for j := range n {
		link := uint64(*x.slot(x.probes[j] + aside))
		x.hits[uint8(hits)] = candidate(link<<8) | candidate(j)
		hits += (below - link) >> 63
	}
	return hits
}

// narrow follows the hits' chains, and returns the pairs in which neither event begins more than its lead
// after the other is over.
func (x *classIndex) narrow(hits uint64, filedLead, probeLead int64) []candidate {
	const room = uint64(len(x.hits))
	var near uint64
	below, a, b := uint64(x.base)-1, track.KeyAt(filedLead+1), track.KeyAt(probeLead+1)
	for k := uint64(0); k < hits; k++ {
		c := x.hits[k%room]
		i, j := c.filed(), c.probe()
		link := uint64(x.before[i])
		x.hits[hits%room] = candidate(link<<8) | candidate(j)
		hits += (below - link) >> 63
		x.near[near%room] = c
		near += uint64((x.filed[i]-x.probes[j+1]-a)&(x.probes[j]-x.filed[i+1]-b)) >> 63
	}
	return x.near[:near]
}
