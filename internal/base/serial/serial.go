// Package serial saves and restores plain values with one description of them:
// a function visits each field, and the Codec either writes or reads it.
package serial

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Codec writes or reads a sequence of values. After bad input it reads zeros,
// and Close reports the error.
type Codec struct {
	b       []byte
	in      varint.Reader
	reading bool
	version byte
	err     error
}

// Writer starts a sequence in the given format version, which it appends to b.
func Writer(version byte, b []byte) *Codec { return &Codec{b: append(b, version), version: version} }

// Reader reads what a Writer of any version from oldest to newest wrote.
func Reader(oldest, newest byte, b []byte) *Codec {
	c := &Codec{reading: true}
	if len(b) == 0 || b[0] < oldest || b[0] > newest {
		c.err = fmt.Errorf("not in a format from version %d to %d", oldest, newest)
	} else {
		c.in, c.version = varint.NewReader(b[1:]), b[0]
	}
	return c
}

// Since reports whether the sequence has what the given version added.
func (c *Codec) Since(version byte) bool { return c.version >= version }

// Reading reports whether values are being read.
func (c *Codec) Reading() bool { return c.reading }

// Bytes returns what was written.
func (c *Codec) Bytes() []byte { return c.b }

// Grow makes room to write n more bytes.
func (c *Codec) Grow(n int) { c.b = slices.Grow(c.b, n) }

// Fail stops reading.
func (c *Codec) Fail(err error) {
	if c.in.Fail(); c.err == nil {
		c.err = err
	}
}

// Close reports whether the input was read whole.
func (c *Codec) Close() error {
	if c.in.Len() > 0 {
		c.in.Fail()
	}
	return cmp.Or(c.err, c.in.Err())
}

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Ints visits integers.
func Ints[T integer](c *Codec, values ...*T) {
	for _, v := range values {
		if c.reading {
			*v = T(c.in.Int())
		} else {
			c.put(int64(*v))
		}
	}
}

// put is binary.AppendVarint. Nothing is judged while a checkpoint's millions of integers
// are written, so it does not loop over their bytes, or store a pointer for the collector to note.
func (c *Codec) put(v int64) {
	if cap(c.b)-len(c.b) < binary.MaxVarintLen64 {
		c.Grow(binary.MaxVarintLen64)
	}
	u, n := uint64(v<<1^v>>63), len(c.b)
	if u < 0x80 {
		c.b = c.b[:n+1]
		c.b[n] = byte(u)
		return
	}
	room, size := c.b[n:n+binary.MaxVarintLen64], (bits.Len64(u|1)+6)/7
	// Each seven of the low 56 bits get a byte.
	low := u&0xfffffff | (u>>28&0xfffffff)<<32
	low = low&0x00003fff00003fff | (low&0x0fffc0000fffc000)<<2
	low = low&0x007f007f007f007f | (low&0x3f803f803f803f80)<<1
	binary.LittleEndian.PutUint64(room, low|0x8080808080808080&(1<<(8*(size-1))-1))
	room[8], room[9] = byte(u>>56), 1
	c.b = c.b[:n+size]
}

// Near visits an integer that is usually close to base.
func Near(c *Codec, v *int64, base int64) {
	if c.reading {
		*v = base + c.in.Int()
	} else {
		c.put(*v - base)
	}
}

// Bools visits up to 64 flags.
func (c *Codec) Bools(values ...*bool) {
	if c.reading {
		set := c.in.Int()
		for i, v := range values {
			*v = set>>i&1 != 0
		}
		return
	}
	var set int64
	for i, v := range values {
		if *v {
			set |= 1 << i
		}
	}
	c.put(set)
}

// Len visits the length of something whose items take a byte or more each.
func (c *Codec) Len(n int) int {
	if !c.reading {
		c.put(int64(n))
		return n
	}
	n = int(c.in.Int())
	if n < 0 || n > c.in.Len() {
		c.in.Fail()
		return 0
	}
	return n
}

// String visits a string.
func (c *Codec) String(s *string) {
	if n := c.Len(len(*s)); c.reading {
		*s = string(c.in.Take(uint64(n)))
	} else {
		c.b = append(c.b, *s...)
	}
}

// Blob visits some bytes. Those that it reads are part of its input.
func (c *Codec) Blob(b *[]byte) {
	if n := c.Len(len(*b)); c.reading {
		*b = c.in.Take(uint64(n))
	} else {
		c.b = append(c.b, *b...)
	}
}

// Repeat writes the values that another Writer has.
func (c *Codec) Repeat(written []byte) { c.b = append(c.b, written[1:]...) }

// AppendBlob writes what Blob would for the bytes that fill appends, without copying them.
func (c *Codec) AppendBlob(fill func([]byte) []byte) {
	// The length is padded to a fixed width, since it comes first.
	const width = 6
	at := len(c.b)
	c.b = fill(append(c.b, make([]byte, width)...))
	length := uint64(len(c.b)-at-width) << 1
	for i := range width {
		c.b[at+i], length = byte(length)|0x80, length>>7
	}
	c.b[at+width-1] &^= 0x80
}

// Slice visits each item of a slice.
func Slice[T any](c *Codec, s *[]T, visit func(*T)) {
	if n := c.Len(len(*s)); c.reading {
		*s = make([]T, n)
	}
	for i := range *s {
		visit(&(*s)[i])
	}
}

// Optional visits what p points to, if anything.
func Optional[T any](c *Codec, p **T, visit func(*T)) {
	present := *p != nil
	if c.Bools(&present); !present {
		return
	}
	if c.reading {
		*p = new(T)
	}
	visit(*p)
}

// Ref visits a pointer, which may be nil, as its index in table.
func Ref[T any](c *Codec, p **T, table []*T, index func(*T) int) {
	i := -1
	if !c.reading && *p != nil {
		i = index(*p)
	}
	switch Ints(c, &i); {
	case i >= len(table):
		c.in.Fail()
	case c.reading && i >= 0:
		*p = table[i]
	}
}
