package event

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Most events have no rare part, short numbers, a small state and a few plain stamps. They are
// read by the hottest loop of a node, in which checking each index would double the work. It
// reads and writes whole words past what it needs, and every buffer has padding for that.
const (
	// usualBytes is the most that such an event's state takes, or its stamps.
	usualBytes = 32
	padding    = 128
)

// usualKinds lists the columns' kinds for readUsual, four bits each, or is 0 if they are too many.
func usualKinds(columns []Column) (kinds uint64) {
	if len(columns) > 16 {
		return 0
	}
	for i, c := range columns {
		kinds |= (uint64(c.Kind) + 1) << (4 * i)
	}
	return kinds
}

// usualRun is where readUsual is. Its offsets are into the body, the leads and the values.
type usualRun struct {
	body, leads, values unsafe.Pointer
	at, size, lead      uintptr
	ends                Ends
	kinds               uint64
	time                int64
	hlc                 HLC
	shape               uint16
}

// readUsual reads events from the i-th on for as long as they are usual and good. It leaves their stamps
// in batch.leads: their count is random, and one loop over all mispredicts less than one for each event.
func (u *Unpacker) readUsual(t *Table, batch *Batch, ends []Ends, i, at int) (next, end int) {
	r := usualRun{
		body: unsafe.Pointer(&batch.padded[0]), leads: unsafe.Pointer(unsafe.SliceData(batch.leads)), values: unsafe.Pointer(unsafe.SliceData(t.Values)),
		at: uintptr(at), size: uintptr(len(batch.padded) - padding), ends: Ends{uint32(len(t.Links)), uint32(len(t.Values))},
		kinds: u.kinds, time: u.time, hlc: u.hlc, shape: uint16(u.shapeIndex - 1),
	}
	i += r.read(batch.Records[i:], ends[i:])
	u.time, u.hlc, batch.leads, t.Values = r.time, r.hlc, batch.leads[:r.lead], t.Values[:r.ends.Values]
	return i, int(r.at)
}

func byteAt(p unsafe.Pointer, at uintptr) uint64 { return uint64(*(*byte)(unsafe.Add(p, at))) }

func wordAt(p unsafe.Pointer, at uintptr) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(p, at))[:])
}

// copyUsual copies usualBytes. Unlike the whole, its halves need no call.
func copyUsual(to, from unsafe.Pointer) {
	a, b := (*[2][usualBytes / 2]byte)(to), (*[2][usualBytes / 2]byte)(from)
	a[0] = b[0]
	a[1] = b[1]
}

// varintBytes is the length of the varint that begins a word, or 9.
func varintBytes(word uint64) uintptr { return uintptr(bits.TrailingZeros64(^word&(0x80*ones)))>>3 + 1 }

const ones = 0x0101010101010101

// read returns how many events it read.
func (r *usualRun) read(records []Record, ends []Ends) int {
	ends = ends[:len(records)]
	for i := range records {
		e := unsafe.Add(r.body, r.at)
		head := byteAt(e, 0)
		x, n := shortUvarint(uint32(wordAt(e, 1)))
		rise, counter, time := byteAt(e, n+1), head>>headCounterShift, r.time+varint.Unzigzag(x)
		if head&headRare|rise&0x80 != 0 || n > 4 || uint64(time|r.hlc.L) > MaxTime {
			return i
		}
		if n += 2; counter == headSpill {
			more := byteAt(e, n)
			if counter, n = r.hlc.C+uint64(varint.Unzigzag(more)), n+1; more >= 0x80 || counter >= 1<<32 {
				return i
			}
		}
		if rise<<32|counter <= r.hlc.C {
			return i
		}
		rec := &records[i]
		rec.Time = time
		rec.HLC.L = r.hlc.L + int64(rise)*HLCGrain
		rec.HLC.C = counter
		rec.Shape = r.shape
		rec.Facts = Facts(head & headState)

		var state uintptr
		if e = unsafe.Add(e, n); head&headState != 0 {
			if state = varintBytes(wordAt(e, 0)); r.kinds != uint64(Int)+1 || state > 8 {
				if state = stateBytes(e, r.kinds); state > usualBytes {
					return i
				}
			}
			copyUsual(unsafe.Add(r.values, r.ends.Values), e)
			e = unsafe.Add(e, state)
		}
		count := uintptr(head >> headStampShift & headSpill)
		stamps := count
		if count == headSpill || firstSpill(wordAt(e, 0)) < count {
			if stamps = stampBytes(e, count); stamps > usualBytes {
				return i
			}
		}
		end := uintptr(e) + stamps - uintptr(r.body)
		if end > r.size {
			return i
		}
		copyUsual(unsafe.Add(r.leads, r.lead), e)
		r.at = end
		r.lead += stamps
		r.ends.Links += uint32(count)
		r.ends.Values += uint32(state)
		r.time = rec.Time
		r.hlc = rec.HLC
		ends[i] = r.ends
	}
	return len(records)
}

// firstSpill returns the index of the first of a word's bytes that begins a long stamp, or 8.
func firstSpill(word uint64) uintptr {
	others := ^word & (stampSpill << 3 * ones)
	return uintptr(bits.TrailingZeros64((others-ones)&^others&(0x80*ones))) >> 3
}

// stateBytes returns the size of the values at p, or more than usualBytes.
func stateBytes(p unsafe.Pointer, kinds uint64) (n uintptr) {
	if kinds == 0 {
		return padding
	}
	for ; kinds != 0 && n <= usualBytes; kinds >>= 4 {
		switch word := wordAt(p, n); Kind(kinds&15 - 1) {
		case Int:
			size := varintBytes(word)
			n += size + size/9*padding
		case String:
			n += 1 + uintptr(byte(word))
		case Bool:
			n++
		case Float:
			n += 8
		}
	}
	return n
}

// stampBytes returns the size of the stamps at p if all are plain, or else more than usualBytes.
func stampBytes(p unsafe.Pointer, count uintptr) (n uintptr) {
	if count == headSpill {
		return padding
	}
	for range count {
		switch word := wordAt(p, n); {
		case byte(word)>>3 != stampSpill:
			n++
		case word&0x80ff == stampSpill<<3 && word&0x80800000 != 0x80800000:
			n += 3 + uintptr(word>>23&1)
		default:
			return padding
		}
	}
	return n
}
