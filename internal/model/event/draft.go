package event

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// draft holds the sections of an open frame, whose widths are known only when it is cut.
type draft struct {
	rows                   []row
	cells                  []cell
	fulls                  []fullRow
	senders, notes, values []byte
	// noted and filled count the events up to the last note, and the stamps up to the last full one.
	noted, filled int
	// originTime and originL are what a key frame's first time and HLC are counted from.
	originTime, originL int64
}

type row struct {
	time          int64
	rise, counter uint64
	state, stamps uint16
	noHLC         bool
}

type cell struct {
	slot int
	rise int64
}

// mostInTag is past every limit on a state's size and a number of stamps, and stands for anything more.
const mostInTag = 1<<15 - 1

func (d *draft) reset() {
	d.rows, d.cells, d.values = d.rows[:0], d.cells[:0], d.values[:0]
	d.senders, d.notes, d.fulls = d.senders[:0], d.notes[:0], d.fulls[:0]
	d.noted, d.filled, d.originL = 0, 0, 0
}

// size is about that of the body, and never under an eleventh of it.
func (d *draft) size() int {
	const rowBytes = 6
	return rowBytes*(len(d.rows)+len(d.fulls)) + len(d.cells) + len(d.senders) + len(d.notes) + len(d.values)
}

// fit returns the narrowest layout that holds the frame.
func (d *draft) fit() (l layout) {
	var state, stamps uint16
	var rise, counter uint64
	mostTime, mostSeq, leastTime, leastSeq, noHLC := int64(0), int64(1), int64(0), int64(1), false
	for i := range d.rows {
		r := &d.rows[i]
		state, stamps, rise, counter, noHLC = state|r.state, stamps|r.stamps, rise|r.rise, counter|r.counter, noHLC || r.noHLC
		leastTime, mostTime = min(leastTime, r.time), max(mostTime, r.time)
	}
	for _, c := range d.cells {
		leastSeq, mostSeq = min(leastSeq, c.rise), max(mostSeq, c.rise)
	}
	l.flags = varint.Bit(d.originL != 0, flagOrigin) | varint.Bit(leastTime != 0 || leastSeq != 1, flagLeast) |
		varint.Bit(len(d.senders) > 0, flagSenders) | varint.Bit(len(d.notes) > 0, flagNotes) | varint.Bit(len(d.fulls) > 0, flagFulls) |
		varint.Bit(noHLC, flagNoHLC) | varint.Bit(rise%HLCGrain != 0, flagFine)
	if l.flags&flagFine == 0 {
		rise /= HLCGrain
	}
	l.state, l.stamps, l.counter, l.rise = uint8(bits.Len16(state)), uint8(bits.Len16(stamps)), widthOf(counter), widthOf(rise)
	l.time, l.seq, l.leastTime, l.leastSeq = widthOf(uint64(mostTime-leastTime)), widthOf(uint64(mostSeq-leastSeq)), leastTime, leastSeq
	return l
}

// appendBody is given the number of senders since the key frame.
func (d *draft) appendBody(b []byte, key bool, senders int) []byte {
	l := d.fit()
	if key {
		b = binary.AppendVarint(append(b, keyMarker...), d.originTime)
	}
	b = l.append(b)
	if l.flags&flagOrigin != 0 {
		b = binary.AppendVarint(b, d.originL/HLCGrain-d.originTime/HLCGrain)
	}
	if l.flags&flagLeast != 0 {
		b = varint.AppendInts(b, l.leastTime, l.leastSeq)
	}
	b = appendSection(appendSection(b, d.senders), d.notes)
	if len(d.fulls) > 0 {
		b = appendFulls(b, d.fulls)
	}
	b = d.appendCells(d.appendRows(b, &l), &l, slotWidth(senders))
	return append(b, d.values...)
}

func appendSection(b, section []byte) []byte {
	if len(section) == 0 {
		return b
	}
	return varint.AppendBytes(b, section)
}

// withRoom returns b with size more bytes and padding, and a writer of those.
func withRoom(b []byte, size int) ([]byte, bitWriter) {
	return slices.Grow(b, size+padding)[:len(b)+size+padding], bitWriter{size: uint(len(b))}
}

func (d *draft) appendRows(b []byte, l *layout) []byte {
	var format rowFormat
	format.set(l)
	b, w := withRoom(b, len(d.rows)*format.size)
	tagWidth, unitBits := l.tagWidth(), uint(bits.TrailingZeros64(l.hlcUnit()))
	for i := range d.rows {
		r := &d.rows[i]
		tag := (uint64(varint.Bit(r.noHLC, 1))<<(l.stamps%64)|uint64(r.stamps))<<(l.state%64) | uint64(r.state)
		rise, time := r.rise>>(unitBits%64), uint64(r.time-l.leastTime)
		if format.size > 8 {
			w = w.put(b, tag, tagWidth).putField(b, r.counter, l.counter).putField(b, rise, l.rise).putField(b, time, l.time).aligned()
			continue
		}
		binary.LittleEndian.PutUint64(b[w.size:], ((time<<(l.rise%64)|rise)<<(l.counter%64)|r.counter)<<(tagWidth%64)|tag)
		w.size += uint(format.size)
	}
	return b[:w.size]
}

func (d *draft) appendCells(b []byte, l *layout, slotWidth uint) []byte {
	width := slotWidth + l.seqWidth()
	b, w := withRoom(b, (len(d.cells)*int(width)+7)/8)
	for _, c := range d.cells {
		switch rise := uint64(c.rise - l.leastSeq); {
		case width <= oneLoad:
			w = w.put(b, rise<<(slotWidth%64)|uint64(c.slot), width)
		case l.seq == whole:
			w = w.put(b, uint64(c.slot), slotWidth).putWord(b, rise)
		default:
			w = w.put(b, uint64(c.slot), slotWidth).put(b, rise, uint(l.seq))
		}
	}
	return b[:w.aligned().size]
}
