package event

import (
	"encoding/binary"
	"math/bits"
)

func appendText(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}

// reader consumes bytes. After a malformed read it yields zeros and bad is set.
type reader struct {
	b   []byte
	at  int
	bad bool
}

func (r *reader) rest() []byte { return r.b[r.at:] }

func (r *reader) fail() { r.at, r.bad = len(r.b), true }

func (r *reader) byte() byte {
	if at := r.at; at < len(r.b) {
		r.at++
		return r.b[at]
	}
	r.bad = true
	return 0
}

// from moves the reader to a position, and fails it if that is past the end.
func (r *reader) from(at int) *reader {
	if r.at = at; at > len(r.b) {
		r.fail()
	}
	return r
}

// shortUvarint decodes the varint that starts a little-endian word. A length over
// four says that it does not end there. Lengths are random, so a loop over the
// bytes would mispredict a branch for most numbers.
func shortUvarint(word uint32) (x uint64, n int) {
	ends := ^word & 0x80808080
	word &= ends ^ (ends - 1)
	return uint64(word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21)), bits.TrailingZeros32(ends)>>3 + 1
}

func unzigzag(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

func (r *reader) uvarint() uint64 {
	x, n := binary.Uvarint(r.rest())
	if n <= 0 {
		r.fail()
		return 0
	}
	r.at += n
	return x
}

func (r *reader) varint() int64 { return unzigzag(r.uvarint()) }

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest())) {
		r.fail()
		return nil
	}
	r.at += int(n)
	return r.b[r.at-int(n) : r.at]
}

func (r *reader) text(limit uint64) []byte {
	n := r.uvarint()
	if n > limit {
		r.fail()
		return nil
	}
	return r.take(n)
}

// skipValue moves past a state's value.
func (r *reader) skipValue(k Kind) {
	switch k {
	case Int:
		r.uvarint()
	case String:
		r.text(MaxStateBytes)
	case Bool:
		r.take(1)
	case Float:
		r.take(8)
	}
}
