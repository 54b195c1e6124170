package varint

import (
	"encoding/binary"
	"math/bits"
)

// Put is binary.AppendUvarint with no branch on the length, for numbers whose size is
// hard to predict. It may overwrite seven bytes of b's capacity beyond the result.
func Put(b []byte, x uint64) []byte {
	if x >= 1<<56 {
		return binary.AppendUvarint(b, x)
	}
	extra := uint(bits.Len64(x|1)-1) / 7
	x = x&0x000000000fffffff | x<<4&0x0fffffff00000000
	x = x&0x00003fff00003fff | x<<2&0x3fff00003fff0000
	x = x&0x007f007f007f007f | x<<1&0x7f007f007f007f00
	return binary.LittleEndian.AppendUint64(b, x|0x8080808080808080&(1<<(8*extra)-1))[:len(b)+int(extra)+1]
}

// PutInt is Put for binary.AppendVarint.
func PutInt(b []byte, x int64) []byte { return Put(b, uint64(x<<1^x>>63)) }
