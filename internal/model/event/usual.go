package event

import (
	"encoding/binary"
	"math/bits"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// readUsual is the hottest loop of a node. It reads events from the i-th on for as long as they are
// good, and have no rare part, short numbers and a few one-byte stamps. It leaves those stamps in
// batch.leads, since their count is random, and one loop over all mispredicts less than one for each event.
func (u *Unpacker) readUsual(t *Table, batch *Batch, ends []Ends, i, at int) (next, end int) {
	b, records, size := batch.padded, batch.Records[:len(ends)], len(batch.padded)-padding
	leads, values := batch.leads[:cap(batch.leads)], t.Values[:cap(t.Values)]
	links, sums := len(t.Links), Ends{0, uint32(len(t.Values))}
	time, hlc, shape := u.time, u.hlc, uint16(u.shapeIndex-1)
	for ; i < len(records); i++ {
		e := (*[32]byte)(b[at:])
		head := uint32(e[0])
		x, n := shortUvarint(binary.LittleEndian.Uint32(e[1:]))
		n &= 15
		now, rise, counter := time+varint.Unzigzag(x), uint64(e[1+n]), uint64(head>>headCounterShift)
		if head&headRare != 0 || n > 4 || rise >= 0x80 || counter == headSpill || rise<<32|counter <= hlc.C || uint64(now|hlc.L) > MaxTime {
			break
		}
		to, state := at+n+2, 0
		if head&headState != 0 {
			word := binary.LittleEndian.Uint32(e[2+n:])
			if state = bits.TrailingZeros32(^word&0x80808080)>>3 + 1; state > u.intBytes {
				if state = u.copyState(values[sums.Values:], b[min(to, size):size]); state < 0 {
					break
				}
			} else {
				binary.LittleEndian.PutUint32(values[sums.Values:], word)
			}
			to += state
		}
		count, word := head>>headStampShift&headSpill, binary.LittleEndian.Uint64(b[to:to+8])
		if to += int(count); count == headSpill || firstSpill(word) < count || to > size {
			break
		}
		binary.LittleEndian.PutUint64(leads[sums.Links:sums.Links+8], word)
		at, time, hlc, sums = to, now, HLC{hlc.L + int64(rise)*HLCGrain, counter}, Ends{sums.Links + count, sums.Values + uint32(state)}
		rec := &records[i]
		rec.Time, rec.HLC, rec.Shape, rec.Facts = time, hlc, shape, Facts(head&headState)
		ends[i] = Ends{uint32(links) + sums.Links, sums.Values}
	}
	u.time, u.hlc, batch.leads, t.Values = time, hlc, leads[:sums.Links], values[:sums.Values]
	return i, at
}

// firstSpill returns the index of the first of a word's bytes that begins a long stamp, or 8.
func firstSpill(word uint64) uint32 {
	const ones = 0x0101010101010101
	others := ^word & (stampSpill << 3 * ones)
	return uint32(bits.TrailingZeros64((others-ones)&^others&(0x80*ones))) >> 3
}

// copyState copies the values that begin a body, and returns their size, or -1 if that is not for readUsual.
func (u *Unpacker) copyState(to, body []byte) int {
	r := reader{varint.NewReader(body), body}
	for i := range u.columns {
		r.skipValue(u.columns[i].Kind)
	}
	if r.Err() != nil || r.at() > MaxStateBytes || u.shapeIndex == 0 {
		return -1
	}
	return copy(to, body[:r.at()])
}
