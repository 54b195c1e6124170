package event

import (
	"math/bits"
	"unique"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// shape is what an Unpacker remembers of the states' shape.
type shape struct {
	// index is one more than its index in the table, or 0 if it is not there.
	index int
	// kinds has one more than each column's kind in four bits, or is 0 if they are too many.
	kinds uint64
	// text outlasts a key frame, which most often gives the same again. Equal ones share their bytes, and compare at once.
	text    string
	shared  unique.Handle[string]
	columns []Column
	// lists says that a column is one.
	lists bool
}

func (s *shape) read(r *reader) {
	s.index = 0
	text := r.text(MaxStateBytes)
	if string(text) == s.text {
		return
	}
	shared := unique.Make(string(text))
	columns, err := Columns(shared.Value())
	if err != nil {
		r.Fail()
		return
	}
	*s = shape{text: shared.Value(), shared: shared, columns: columns, lists: hasList(columns)}
	if len(columns) <= 16 {
		for i, c := range columns {
			s.kinds |= (uint64(c.Kind) + 1) << (4 * i)
		}
	}
}

// enter puts the shape in a table, and reports whether a record can name it there.
func (s *shape) enter(t *Table) bool {
	if s.index == 0 {
		if n := len(t.Shapes); n == 0 || t.Shapes[n-1] != s.text {
			t.Shapes = append(t.Shapes, s.text)
		}
		s.index = len(t.Shapes)
	}
	return s.index < 1<<16
}

// skipValues returns how many of the bytes that it passed are those of lists.
func (s *shape) skipValues(r *reader) (lists int) {
	for i := range s.columns {
		left := r.Len()
		r.skipValue(s.columns[i].Kind)
		if s.columns[i].Kind == List {
			lists += left - r.Len()
		}
	}
	return lists
}

// states are the records of a frame that have yet to be given their shape.
type states struct {
	records []Record
	ends    []Ends
	// values are the frame's, with padding, and base is where they start in the table.
	values []byte
	base   uint32
	// done counts the records before them, and size those records' values.
	done int
	size uint32
}

// give gives the shape to the records up to an index, and reports whether their values all have it.
func (s *shape) give(to *states, end int) bool {
	if s.lists {
		return s.giveLists(to, end)
	}
	for {
		if s.kinds == uint64(Int)+1 && s.index > 0 {
			to.giveInt(uint16(s.index-1), end)
		} else if s.index > 0 {
			to.giveShort(uint16(s.index-1), s.kinds, end)
		}
		if to.done == end {
			return true
		}
		rec, size := &to.records[to.done], to.ends[to.done].Values-to.base
		if rec.Facts&HasState != 0 && !s.fits(to.values[to.size:size]) {
			return false
		}
		rec.Shape, to.done, to.size = uint16(s.index-1), to.done+1, size
	}
}

func (s *shape) fits(values []byte) bool {
	r := reader{varint.NewReader(values), values}
	lists := s.skipValues(&r)
	return s.index > 0 && r.Err() == nil && r.Len() == 0 && CheckSize(len(values), lists) == nil
}

// varintBytes is the length of the varint that begins a word, or 9 if it is longer.
func varintBytes(word uint64) uint32 {
	return uint32(bits.TrailingZeros64(^word&0x8080808080808080))/8 + 1
}

// giveInt is give for as long as each state is one short integer.
//
//go:noinline
func (s *states) giveInt(shape uint16, end int) {
	records, ends, values, i, at := s.records[:end], s.ends[:end], unsafe.Pointer(&s.values[0]), s.done, s.size
	for ; uint(i) < uint(len(records)); i++ {
		next := ends[i].Values - s.base
		if size := varintBytes(wordAt(values, uintptr(at))); (size != next-at || size > 8) && records[i].Facts&HasState != 0 {
			break
		}
		records[i].Shape, at = shape, next
	}
	s.done, s.size = i, at
}

// giveShort is give for as long as each state's integers and strings are short.
//
//go:noinline
func (s *states) giveShort(shape uint16, kinds uint64, end int) {
	for values := unsafe.Pointer(&s.values[0]); s.done < end && kinds != 0; s.done++ {
		rec, next := &s.records[s.done], s.ends[s.done].Values-s.base
		if rec.Facts&HasState != 0 && !fillsShort(values, s.size, next, kinds) {
			return
		}
		rec.Shape, s.size = shape, next
	}
}

func fillsShort(values unsafe.Pointer, at, end uint32, kinds uint64) bool {
	for ; kinds != 0 && at <= end; kinds >>= 4 {
		switch word := wordAt(values, uintptr(at)); Kind(kinds&15 - 1) {
		case Int:
			size := varintBytes(word)
			if size > 8 {
				return false
			}
			at += size
		case String:
			if word&0x80 != 0 {
				return false
			}
			at += 1 + uint32(byte(word))
		case Bool:
			at++
		case Float:
			at += 8
		}
	}
	return at == end
}
