// Package varint reads and writes the varints and length-prefixed bytes of which
// the disk and wire formats are made.
package varint

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
)

// ErrMalformed is what Reader.Err returns after a bad read.
var ErrMalformed = errors.New("malformed data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Sum extends a CRC-32C, which starts at 0, over b.
func Sum(sum uint32, b []byte) uint32 { return crc32.Update(sum, castagnoli, b) }

// AppendUints appends each number as a varint.
func AppendUints(b []byte, xs ...uint64) []byte {
	for _, x := range xs {
		b = binary.AppendUvarint(b, x)
	}
	return b
}

// AppendInts appends each number as a signed varint.
func AppendInts(b []byte, xs ...int64) []byte {
	for _, x := range xs {
		b = binary.AppendVarint(b, x)
	}
	return b
}

// AppendBytes appends the length of s, and s.
func AppendBytes[T string | []byte](b []byte, s T) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// Bit returns bit if on, and otherwise 0.
func Bit(on bool, bit byte) byte {
	if on {
		return bit
	}
	return 0
}

// Reader consumes bytes. After a bad read it yields zeros, so that a decoder
// need check Err only once.
type Reader struct {
	b []byte
	// at counts the bytes read. To shorten b instead would store a pointer at each read, which the collector must note.
	at  int
	bad bool
}

// NewReader reads b, which it does not copy.
func NewReader(b []byte) Reader { return Reader{b: b} }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.b) - r.at }

// Rest returns those bytes, and does not read them.
func (r *Reader) Rest() []byte { return r.b[r.at:] }

// Fail marks the data as malformed.
func (r *Reader) Fail() { *r = Reader{bad: true} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.Len() == 0 {
		r.bad = true
		return 0
	}
	r.at++
	return r.b[r.at-1]
}

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	// Lengths vary at random, so a loop over the bytes would mostly end on a mispredicted branch.
	if at := r.at; at+8 <= len(r.b) {
		word := binary.LittleEndian.Uint64(r.b[at : at+8])
		if ends := ^word & 0x8080808080808080; ends != 0 {
			r.at = at + bits.TrailingZeros64(ends)/8 + 1
			return gather(word, ends)
		}
	}
	x, n := binary.Uvarint(r.b[r.at:])
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.at += n
	return x
}

// Uints fills a list with varints, for less than a call of Uint for each.
func (r *Reader) Uints(xs []uint64) {
	b, at := r.b, r.at
	for i := range xs {
		if at+8 <= len(b) {
			word := binary.LittleEndian.Uint64(b[at : at+8])
			if ends := ^word & 0x8080808080808080; ends != 0 {
				xs[i], at = gather(word, ends), at+bits.TrailingZeros64(ends)/8+1
				continue
			}
		}
		r.at = at
		xs[i] = r.Uint()
		b, at = r.b, r.at
	}
	r.at = at
}

// gather returns the varint that begins a word, given the top bits that are not set in that.
func gather(word, ends uint64) uint64 {
	x := word & (ends ^ (ends - 1)) & 0x7f7f7f7f7f7f7f7f
	x -= x & 0x7f007f007f007f00 >> 1
	x -= x & 0x3fff00003fff0000 >> 2 * 3
	return uint64(uint32(x)) | x>>32<<28
}

// Int reads a signed varint.
func (r *Reader) Int() int64 { return Unzigzag(r.Uint()) }

// Unzigzag returns the signed number that a varint's bits stand for.
func Unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

// Count reads the length of a list whose items take at least a byte each, so
// that bad data cannot cause a large allocation.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take reads n bytes. The result shares the reader's memory.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(r.Len()) {
		r.Fail()
		return nil
	}
	s := r.b[r.at:][:n:n]
	r.at += int(n)
	return s
}

// Bytes reads what AppendBytes wrote. The result shares the reader's memory.
func (r *Reader) Bytes() []byte { return r.Take(r.Uint()) }

// Text reads what AppendBytes wrote, as a string.
func (r *Reader) Text() string { return string(r.Bytes()) }
