package elements

import "github.com/skewmon/skewmon/internal/model/rules"

// IndexRoom is the most states that an Index holds.
const IndexRoom = 64

// slotBits are the upper ones of an element. They are never all 0.
const slotBits = 12

// Index has a bit for each of a few states, under each of their elements. The zero value is empty.
type Index struct {
	masks [1 << slotBits]uint64
	// all has a bit for every state, and long for those that are Long.
	all, long uint64
	// filed has the marks, as they must be probed for.
	filed []Mark
}

func (m Mark) slot(i int) Mark { return m >> (i*halfBits + halfBits - slotBits) % (1 << slotBits) }

// File replaces what the index holds.
func (x *Index) File(marks []Mark, flip rules.Element) {
	for _, m := range x.filed {
		x.masks[m.slot(0)], x.masks[m.slot(1)], x.masks[m.slot(2)], x.masks[m.slot(3)] = 0, 0, 0, 0
	}
	x.filed, x.all, x.long = append(x.filed[:0], marks...), 1<<len(marks)-1, 0
	flips := Mark(flip>>halfBits) * 0x0001_0001_0001_0001
	for i, m := range marks {
		bit := uint64(1) << (i % IndexRoom)
		if m == Long {
			x.long |= bit
		}
		m ^= flips
		x.filed[i] = m
		x.masks[m.slot(0)] |= bit
		x.masks[m.slot(1)] |= bit
		x.masks[m.slot(2)] |= bit
		x.masks[m.slot(3)] |= bit
	}
	// This is where the elements that a mark lacks have gone.
	x.masks[flips.slot(0)] = 0
}

// Probe returns a bit for each state that may share an element with one of this mark.
func (x *Index) Probe(m Mark) uint64 {
	if m == Long {
		return x.all
	}
	const low = halfBits - slotBits
	return x.masks[uint16(m)>>low] | x.masks[uint32(m)>>(halfBits+low)] | x.masks[uint16(m>>(2*halfBits))>>low] | x.masks[m>>(3*halfBits+low)] | x.long
}
