// Package snappy compresses lines of verdicts in Snappy's framing format. It does not search for repeats, since their writer marks them.
package snappy

import (
	"encoding/binary"
	"math/bits"
	"slices"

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

// Append appends a whole stream. Any marks give the same text back, and good ones give it sooner.
func Append(to, text []byte, marks []jsonl.Mark) []byte {
	to = append(to, streamStart...)
	for start := 0; start < len(text); start += blockSize {
		block := text[start:min(start+blockSize, len(text))]
		to = slices.Grow(to, chunkHead+s2.MaxEncodedLen(len(block))+len(block)/2+2*shortLiteral)
		chunk, own := to[len(to):cap(to)], 0
		for own < len(marks) && int(marks[own].At) < start+len(block) {
			own++
		}
		size := copyAtMarks(chunk[chunkHead:], block, marks[:own], start)
		if marks = marks[own:]; size > unrepeated+len(block)/3 {
			// Most of it is in long states or lists of names, which have no marks.
			size = len(s2.EncodeSnappy(chunk[chunkHead:], block))
		}
		binary.LittleEndian.PutUint32(chunk, uint32(size+4)<<8)
		binary.LittleEndian.PutUint32(chunk[4:], bits.RotateLeft32(varint.Sum(0, block), -15)+sumDelta)
		to = to[:len(to)+chunkHead+size]
	}
	return to
}

// unrepeated is about a line, since a block's first has nothing to copy.
const unrepeated = 512

// copyAtMarks writes the block that begins at an offset of the marked text, and returns its size. It looks
// only at the marks, and copies for as long as the text goes on as it did at the last of the same kind.
func copyAtMarks(out, block []byte, marks []jsonl.Mark, offset int) (size int) {
	size = binary.PutUvarint(out, uint64(len(block)))
	// last is one more than each kind's offset. The block from written on is not in out.
	var last [jsonl.MarkKinds]int32
	written, limit := 0, len(block)-longestCopy
	for _, m := range marks {
		at := int(m.At) - offset
		from := int(last[m.Kind]) - 1
		if last[m.Kind] = int32(at + 1); from < 0 || from >= at {
			continue
		}
		// The last copy may have run past the mark, and ended where this kind differs from others.
		passed := max(written-at, 0)
		from, at = from+passed, at+passed
		for same := longestCopy; same == longestCopy && at <= limit; from, at = from+same, at+same {
			if same = commonPrefix((*[longestCopy]byte)(block[from:]), (*[longestCopy]byte)(block[at:])); same < leastCopy {
				break
			}
			if n := at - written; n <= shortLiteral {
				out[size], *(*[shortLiteral]byte)(out[size+1:]) = byte(n-1)<<2, [shortLiteral]byte(block[written:])
				size += n + min(n, 1)
			} else {
				size += putLiteral(out[size:], block[written:at])
			}
			binary.LittleEndian.PutUint32(out[size:], uint32(at-from)<<8|uint32(same-1)<<2|copyTag)
			size, written = size+3, at+same
		}
	}
	return size + putLiteral(out[size:], block[written:])
}

// commonPrefix counts the bytes that both begin with.
func commonPrefix(a, b *[longestCopy]byte) int {
	for n := 0; n <= longestCopy-8; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	return longestCopy
}

func putLiteral(out, text []byte) (size int) {
	if len(text) == 0 {
		return 0
	}
	out[0] = longLiteralTag
	binary.LittleEndian.PutUint16(out[1:], uint16(len(text)-1))
	return 3 + copy(out[3:], text)
}
