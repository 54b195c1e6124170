package slab

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

const (
	// A tile has up to tileFiled and tileProbes events, so that a byte is an index that needs no check,
	// and up to tilePairs pairs of them.
	tileFiled, tileProbes = 64, 255
	tilePairs             = 2048

	never = uint16(rules.Never)
)

// classIndex finds the events of equal class and near time in a tile: a few of each side.
// Which those are comes at random, so each stage lists what is left without a branch.
type classIndex struct {
	// filed holds one side's keys, and one more, which is when the last is over.
	filed [1 << 8]track.Key
	// last and before chain a class's filed events, newest first. A link is an index plus
	// base. Lower ones are left from earlier tiles, which spares clearing them.
	last   [1 << 12]uint16
	before [1 << 8]uint16
	base   uint16
	hits   [2 * tilePairs]candidate
	near   [2 * tilePairs]candidate
}

// candidate is a link to a filed event, above the index of a probe.
type candidate uint32

func (c candidate) filed() uint8 { return uint8(c >> 8) }

func (c candidate) probe() uint8 { return uint8(c) }

func (x *classIndex) slot(k track.Key) *uint16 { return &x.last[k.Class()%uint16(len(x.last))] }

// file indexes the first n keys. A side's newest event stands for all that follows, and no other in a slab is later.
func (x *classIndex) file(keys []track.Key, n int) {
	const step = 1 << 8
	if x.base > math.MaxUint16-2*step {
		x.last, x.base = [len(x.last)]uint16{}, 0
	}
	x.base += step
	link := x.base
	for _, k := range keys[:n] {
		slot := x.slot(k)
		x.filed[uint8(link)] = k
		x.before[uint8(link)] = *slot
		*slot = link
		link++
	}
	x.filed[uint8(link)] = keys[min(n, len(keys)-1)]
	// The states of class never can match nothing.
	for link := &x.last[never]; *link >= x.base; {
		if i := uint8(*link); x.filed[i].Class() == never {
			*link = x.before[i]
		} else {
			link = &x.before[i]
		}
	}
}

// probe lists the keys for which an event is filed in the class aside from their own.
//
//go:noinline
func (x *classIndex) probe(keys []track.Key, aside track.Key) (hits uint64) {
	over := 1<<24 - uint64(x.base)<<8
	for j, k := range keys {
		c := uint64(*x.slot(k + aside))<<8 + uint64(j)
		x.hits[uint8(hits)] = candidate(c)
		hits += (c + over) >> 24
	}
	return hits
}

// narrow follows the hits' chains, and returns the pairs in which neither event begins more than its lead
// after the other is over.
func (x *classIndex) narrow(hits uint64, probes []track.Key, filedLead, probeLead int64) []candidate {
	const room = uint64(len(x.hits))
	var near uint64
	below, a, b := uint64(x.base)-1, track.KeyAt(filedLead+1), track.KeyAt(probeLead+1)
	for k := uint64(0); k < hits; k++ {
		c := x.hits[k%room]
		i, j := c.filed(), int(c.probe())
		link := uint64(x.before[i])
		x.hits[hits%room] = candidate(link<<8) | candidate(j)
		hits += (below - link) >> 63
		x.near[near%room] = c
		near += uint64((x.filed[i]-probes[min(j+1, len(probes)-1)]-a)&(probes[j]-x.filed[i+1]-b)) >> 63
	}
	return x.near[:near]
}
