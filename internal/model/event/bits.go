package event

import (
	"encoding/binary"
	"unsafe"
)

// padding follows whatever is read or written a word at a time.
const padding = 8

// wordAt checks no index, which would double the work of a node's hottest loops.
func wordAt(p unsafe.Pointer, at uintptr) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(p, at))[:])
}

// bitsAt reads up to 64 bits from a bit's position in padded bytes.
func bitsAt(b []byte, at, width uint) uint64 {
	if width > oneLoad {
		return bitsAt(b, at, 32) | bitsAt(b, at+32, width-32)<<32
	}
	return binary.LittleEndian.Uint64(b[at/8:]) >> (at % 8) & (1<<width - 1)
}

// bitField is a number's place in a row.
type bitField struct {
	offset      uintptr
	shift, mask uint64
}

// place puts the field at a bit's position, and returns where it ends.
func (f *bitField) place(at uint, width uint8) uint {
	if width == whole {
		f.offset, f.shift, f.mask = uintptr(at+7)/8, 0, 1<<64-1
		return uint(f.offset)*8 + 64
	}
	f.offset, f.shift, f.mask = uintptr(at/8), uint64(at%8), 1<<(width%64)-1
	return at + uint(width)
}

func (f *bitField) of(row unsafe.Pointer) uint64 {
	return wordAt(row, f.offset) >> (f.shift % 64) & f.mask
}

// bitWriter appends bits to bytes that have room for them, and padding. It is a value so that it stays in registers.
type bitWriter struct {
	// last holds the bits of the byte at size, of which used are written.
	size, used uint
	last       uint64
}

// put writes up to oneLoad bits.
func (w bitWriter) put(b []byte, x uint64, width uint) bitWriter {
	word, end := w.last|x<<(w.used%8), w.used+width
	binary.LittleEndian.PutUint64(b[w.size:], word)
	return bitWriter{w.size + end/8, end % 8, word >> (end &^ 7)}
}

func (w bitWriter) putWord(b []byte, x uint64) bitWriter {
	return w.put(b, x%(1<<32), 32).put(b, x>>32, 32)
}

// putField writes what a bitField reads.
func (w bitWriter) putField(b []byte, x uint64, width uint8) bitWriter {
	if width == whole {
		return w.aligned().putWord(b, x)
	}
	return w.put(b, x, uint(width))
}

func (w bitWriter) aligned() bitWriter { return bitWriter{size: w.size + (w.used+7)/8} }
