package serial

import (
	"encoding/binary"
	"sync"

	"github.com/skewmon/skewmon/internal/base/workerpool"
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

// Words is Records for items of one word.
func Words[T ~int64 | ~uint64](c *Codec, s *[]T) {
	r := Record{block(c, s, 8), c.reading}
	items := *s
	for i := range items {
		Word(r, i, &items[i])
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

// A part has partItems. Each worker writes roundParts before they are joined, which bounds the memory that they take.
const partItems, roundParts = 64, 16

// part is padded, so that two workers do not write to one cache line.
type part struct {
	Codec
	_ [64]byte
}

var spareParts = sync.Pool{New: func() any { return new([]part) }}

// Parts visits n items, a range at a time. In writing, the pool's workers take different ranges at once, each with a codec
// of its own, so no two items may change the same thing. The bytes are as if one had written them all in order.
func Parts(c *Codec, pool *workerpool.Pool, n int, visit func(c *Codec, from, to int)) {
	if c.reading || pool.Size() == 1 {
		visit(c, 0, n)
		return
	}
	most := roundParts * pool.Size()
	spare, _ := spareParts.Get().(*[]part)
	defer spareParts.Put(spare)
	if len(*spare) < most {
		*spare = make([]part, most)
	}
	for first := 0; first < n; first += most * partItems {
		items := min(n-first, most*partItems)
		parts := (*spare)[:(items+partItems-1)/partItems]
		pool.Each(len(parts), func(_, i int) {
			own, from := &parts[i].Codec, first+i*partItems
			own.b, own.version = own.b[:0], c.version
			visit(own, from, min(from+partItems, n))
		})
		for i := range parts {
			c.b = append(c.b, parts[i].b...)
		}
	}
}
