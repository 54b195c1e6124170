package event

import (
	"math/bits"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// A body gives each kind of number one width, the least that fits the frame. So the place of one never
// depends on the value of another, and a decoder neither waits nor branches. Its sections, in order:
//
//	origin   in a key frame: keyMarker, and the first event's time
//	layout   a byte of flags and four of widths
//	         with flagOrigin, the grains by which the HLC's L starts ahead of that time
//	         with flagLeast, the least change of time and the least rise of a seq, which are otherwise 0 and 1
//	senders  with flagSenders, each new one's name, incarnation and first seq. It takes the next slot.
//	notes    with flagNotes, for each event with rare parts: how many events on, its rare flags, and those parts
//	fulls    with flagFulls, a byte for each width of a fullRow, and such a row for each full stamp
//	events   a row of whole bytes for each
//	stamps   a cell for each: its sender's slot, and how far its seq rose beyond the least
//	values   those of each state that is not an edit
//
// Senders, notes and fulls follow their length, and the first two are varints. Rows and cells are bits, lowest first. An event's row has:
//
//	state    one more than the size of the values, or 0 for no state
//	stamps   their number
//	no HLC   one bit, with flagNoHLC
//	counter  the HLC's C, or how far that rose if L did not
//	rise     how far L rose, in grains, or with flagFine in nanoseconds
//	time     how far the time rose beyond the least
const (
	flagOrigin = 1 << iota
	flagLeast
	flagSenders
	flagNotes
	flagFulls
	flagNoHLC
	flagFine
	flagUnknown
)

// keyMarker tells a key frame from those of earlier releases, to which it is an event with stamps but no HLC.
const keyMarker = "\x06\xa0"

// The rare flags. A shape holds until the next, an offset is two numbers, and a step one. edits.go describes an edit.
const (
	rareShape = 1 << iota
	rareGap
	rareLast
	rareOffset
	rareStep
	rareEdit
	rareInNotes = 1<<iota - 1
)

// layout is a frame's flags, and its widths in bits.
type layout struct {
	flags                                   byte
	state, stamps, counter, rise, time, seq uint8
	leastTime, leastSeq                     int64
}

const (
	layoutBytes = 5
	// oneLoad is the most bits that can be read with one load, wherever they start.
	oneLoad = 57
	// whole is the width of anything wider. It stands for 64 bits, which in a row start at a byte.
	whole = 63
)

func widthOf(x uint64) uint8 {
	if x >= 1<<oneLoad {
		return whole
	}
	return uint8(bits.Len64(x))
}

// slotWidth has a floor so that a small body cannot stand for very many stamps.
func slotWidth(senders int) uint { return uint(bits.Len(uint(max(senders, 8) - 1))) }

func (l *layout) seqWidth() uint { return uint(l.seq + (l.seq+1)/64) }

// tagWidth is that of the parts of a row before its counter.
func (l *layout) tagWidth() uint { return uint(l.state + l.stamps + l.flags/flagNoHLC&1) }

func (l *layout) hlcUnit() uint64 {
	if l.flags&flagFine != 0 {
		return 1
	}
	return HLCGrain
}

func (l *layout) append(b []byte) []byte {
	w := uint32(l.state) | uint32(l.stamps)<<4 | uint32(l.counter)<<8 | uint32(l.rise)<<14 | uint32(l.time)<<20 | uint32(l.seq)<<26
	return append(b, l.flags, byte(w), byte(w>>8), byte(w>>16), byte(w>>24))
}

func (l *layout) read(r *varint.Reader) {
	b := r.Take(layoutBytes)
	if len(b) < layoutBytes || b[0]&flagUnknown != 0 {
		r.Fail()
		return
	}
	w := uint32(b[1]) | uint32(b[2])<<8 | uint32(b[3])<<16 | uint32(b[4])<<24
	l.flags, l.state, l.stamps, l.leastSeq = b[0], uint8(w&15), uint8(w>>4&15), 1
	l.counter, l.rise, l.time, l.seq = uint8(w>>8&63), uint8(w>>14&63), uint8(w>>20&63), uint8(w>>26)
}
