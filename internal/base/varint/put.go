package varint

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Put is AppendUints with no branch on the lengths, for numbers whose size is hard to predict.
// It may overwrite seven bytes of b's capacity beyond the result. One call for several costs much less than one for each.
func Put(b []byte, xs ...uint64) []byte {
	n := len(b)
	b = slices.Grow(b, len(xs)*binary.MaxVarintLen64)
	b = b[:cap(b)]
	for _, x := range xs {
		if x >= 1<<56 {
			n += binary.PutUvarint(b[n:], x)
			continue
		}
		s := &sizes[bits.Len64(x|1)&63]
		// Each step moves the upper half of every field up, which leaves a bit free after each seven.
		x += x &^ 0x0fffffff * 15
		x += x & 0x0fffc0000fffc000 * 3
		x += x & 0x3f803f803f803f80
		binary.LittleEndian.PutUint64(b[n:n+8], x|s.continued)
		n += s.bytes
	}
	return b[:n]
}

// sizes describes the varint of a number with so many bits.
var sizes = func() (all [64]struct {
	bytes     int
	continued uint64
}) {
	for i := range all {
		all[i].bytes = (i + 6) / 7
		all[i].continued = 0x8080808080808080 & (1<<(8*max(all[i].bytes-1, 0)) - 1)
	}
	return all
}()

// Zigzag returns the bits of a signed number's varint.
func Zigzag(x int64) uint64 { return uint64(x<<1 ^ x>>63) }

// PutInt is Put for binary.AppendVarint.
func PutInt(b []byte, x int64) []byte { return Put(b, Zigzag(x)) }
