package serial

import (
	"encoding/binary"
)

// Record is one item's place in what Records visits.
type Record struct {
	b       []byte
	reading bool
}

// Records is Slice for items of so many whole words. They take more room than varints, and a fraction of the time.
func Records[T any](c *Codec, s *[]T, words int, visit func(Record, *T)) {
	size := 8 * words
	b := block(c, s, size)
	for i := range *s {
		visit(Record{b[i*size:], c.reading}, &(*s)[i])
	}
}

// Word visits word i of a record.
func Word[T ~int64 | ~uint64](r Record, i int, v *T) {
	if r.reading {
		*v = T(binary.LittleEndian.Uint64(r.b[8*i:]))
	} else {
		binary.LittleEndian.PutUint64(r.b[8*i:], uint64(*v))
	}
}

// block visits the length of a slice, and returns the bytes that stand for its items.
func block[T any](c *Codec, s *[]T, size int) []byte {
	n := c.Len(len(*s)) * size
	if c.reading {
		b := c.in.Take(uint64(n))
		*s = make([]T, len(b)/size)
		return b
	}
	c.Grow(n)
	c.b = c.b[:len(c.b)+n]
	return c.b[len(c.b)-n:]
}
