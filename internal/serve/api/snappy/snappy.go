// Package snappy compresses lines of verdicts in Snappy's framing format. It does not search for repeats, since their writer marks them.
package snappy

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// These are from the descriptions of Snappy's framing and block formats.
const (
	streamStart          = "\xff\x06\x00\x00sNaPpY"
	blockSize, chunkHead = 64 << 10, 8
	sumDelta             = 0xa282ead8
	copyTag, longestCopy = 2, 64
	longLiteralTag       = 61 << 2
)

// A copy takes three bytes, and makes the next literal need a tag. A literal of up to shortLiteral is moved in one piece.
const leastCopy, shortLiteral = 5, 16

// A block's marks must leave no more than a third of it, beside about a line, since the first has nothing to copy.
const unrepeated = 512

// encoder has room beyond any 16-bit offset, so that its loop needs no checks of bounds.
type encoder struct {
	block, out [blockSize + longestCopy]byte
	// last has the offset of each kind's newest mark.
	last [math.MaxUint8 + 1]uint16
}

var encoders = sync.Pool{New: func() any { return new(encoder) }}

// Append appends a whole stream. Any marks give the same text back, and good ones give it sooner.
func Append(to, text []byte, marks []jsonl.Mark) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	to = append(to, streamStart...)
	for start := 0; start < len(text); start += blockSize {
		block, head := text[start:min(start+blockSize, len(text))], len(to)
		own := sort.Search(len(marks), func(i int) bool { return int(marks[i].At) >= start+len(block) })
		to = append(to, make([]byte, chunkHead)...)
		size, written := e.copyAtMarks(block, marks[:own])
		if marks = marks[own:]; size+len(block)-written <= unrepeated+len(block)/3 {
			to = appendLiteral(append(binary.AppendUvarint(to, uint64(len(block))), e.out[:size]...), block[written:])
		} else {
			// Most of it is in long states or lists of names, which have no marks.
			to = slices.Grow(to, s2.MaxEncodedLen(len(block)))
			to = to[:len(to)+len(s2.EncodeSnappy(to[len(to):cap(to)], block))]
		}
		binary.LittleEndian.PutUint32(to[head:], uint32(len(to)-head-4)<<8)
		binary.LittleEndian.PutUint32(to[head+4:], bits.RotateLeft32(varint.Sum(0, block), -15)+sumDelta)
	}
	return to
}

// copyAtMarks fills out with the start of a block, and says how much of each that is. It looks only
// at the marks, and copies for as long as the text goes on as it did at the last of the same kind.
func (e *encoder) copyAtMarks(block []byte, marks []jsonl.Mark) (size, written int) {
	copy(e.block[:], block)
	clear(e.last[:jsonl.MarkKinds])
	limit := len(block) - longestCopy
	for _, m := range marks {
		// Blocks begin at multiples of their size.
		mark := int(uint16(m.At))
		back := mark - int(e.last[m.Kind])
		e.last[m.Kind] = uint16(mark)
		// The last copy may have run past the mark, and ended where this kind differs from others.
		for at := max(mark, written); back > 0 && at <= limit; at = written {
			same := commonPrefix((*[longestCopy]byte)(e.block[uint16(at-back):]), (*[longestCopy]byte)(e.block[uint16(at):]))
			if same < leastCopy {
				break
			}
			n := at - written
			if size+n > blockSize/2 {
				return size, written
			}
			if n <= shortLiteral {
				out := (*[1 + shortLiteral]byte)(e.out[uint16(size):])
				out[0], *(*[shortLiteral]byte)(out[1:]) = byte(n-1)<<2, [shortLiteral]byte(e.block[uint16(written):])
				size += n - int(-int64(n)>>63) // An empty one has no tag.
			} else {
				size = len(appendLiteral(e.out[:size], e.block[written:at]))
			}
			binary.LittleEndian.PutUint32(e.out[uint16(size):], uint32(back<<8|(same-1)<<2|copyTag))
			if size, written = size+3, at+same; same < longestCopy {
				break
			}
		}
	}
	return size, written
}

// commonPrefix counts the bytes that both begin with.
func commonPrefix(a, b *[longestCopy]byte) int {
	for n := 0; n <= longestCopy-8; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)>>3
		}
	}
	return longestCopy
}

func appendLiteral(b, text []byte) []byte {
	if len(text) == 0 {
		return b
	}
	return append(binary.LittleEndian.AppendUint16(append(b, longLiteralTag), uint16(len(text)-1)), text...)
}
