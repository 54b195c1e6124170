package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// The Text of a List is empty if the list is. Otherwise it is the one kind of its items, which is Int,
// Float or String, and then each item as AppendValue writes it. A Float item is finite.

// The errors of ListBuilder.Add. Each continues a sentence that names the field.
var (
	ErrListItems    = errors.New("is a list, which must hold only finite numbers or only text")
	ErrListLength   = fmt.Errorf("is a list of over %d bytes, which is the limit", MaxListBytes)
	errListRounding = errors.New("is a list that mixes fractions with a whole number too large for a double")
)

// ListBuilder makes the value of a list. The zero value is an empty one.
type ListBuilder struct{ text []byte }

// Reset empties the list and keeps its memory.
func (l *ListBuilder) Reset() { l.text = l.text[:0] }

// Add appends an item. Whole numbers become doubles in a list that has a double, since some languages write 2.0 as 2.
func (l *ListBuilder) Add(item Value) error {
	if item.Kind != Int && item.Kind != String && (item.Kind != Float || !finite(item.Bits)) {
		return ErrListItems
	}
	if len(l.text) == 0 {
		l.text = append(l.text, byte(item.Kind))
	}
	if item.Kind != Kind(l.text[0]) {
		return l.addUnlike(item)
	}
	l.text = AppendValue(l.text, item)
	if len(l.text) > MaxListBytes {
		return ErrListLength
	}
	return nil
}

func (l *ListBuilder) addUnlike(item Value) error {
	switch {
	case item.Kind == String || Kind(l.text[0]) == String:
		return ErrListItems
	case item.Kind == Int:
		f := float64(int64(item.Bits))
		if f == 1<<63 || int64(f) != int64(item.Bits) {
			return errListRounding
		}
		return l.Add(Value{Kind: Float, Bits: math.Float64bits(f)})
	}
	whole := l.Value()
	l.text = append(l.text[:0], byte(Float))
	for each := range whole.Items {
		if err := l.Add(each); err != nil {
			return err
		}
	}
	return l.Add(item)
}

// Value returns the list so far.
func (l *ListBuilder) Value() Value { return Value{Kind: List, Text: string(l.text)} }

// AppendTo is AppendValue for the list so far, without a copy.
func (l *ListBuilder) AppendTo(b []byte) []byte { return varint.AppendBytes(b, l.text) }

func finite(bits uint64) bool { return math.Abs(math.Float64frombits(bits)) <= math.MaxFloat64 }

// Items yields those of a List. Their text shares its memory.
func (v Value) Items(yield func(Value) bool) {
	for at := 1; at < len(v.Text); {
		var item Value
		item, at = v.ItemAt(at)
		if !yield(item) {
			return
		}
	}
}

// HasInts reports whether a List's items are whole numbers.
func (v Value) HasInts() bool { return v.Text != "" && Kind(v.Text[0]) == Int }

// Ints is a quicker Items for such a list.
func (v Value) Ints(yield func(int64) bool) {
	for at := 1; at < len(v.Text); {
		var n uint64
		n, at = varintAt(v.Text, at)
		if !yield(varint.Unzigzag(n)) {
			return
		}
	}
}

func varintAt(list string, at int) (n uint64, next int) {
	n = uint64(list[at] & 0x7f)
	for shift := 7; list[at] >= 0x80; shift += 7 {
		at++
		n |= uint64(list[at]&0x7f) << (shift & 63)
	}
	return n, at + 1
}

// ItemAt reads the item at an offset of a List's Text, and returns the offset of the next. The first is at 1.
func (v Value) ItemAt(at int) (Value, int) {
	list, kind := v.Text, Kind(v.Text[0])
	if kind == Float {
		return Value{Kind: Float, Bits: wordAt(unsafe.Pointer(unsafe.StringData(list[at:at+8])), 0)}, at + 8
	}
	n, at := varintAt(list, at)
	if kind == Int {
		return Value{Kind: Int, Bits: uint64(varint.Unzigzag(n))}, at
	}
	return Value{Kind: String, Text: list[at:][:n]}, at + int(n)
}

// slice returns a List as a []int64, []float64 or []string.
func (v Value) slice() any {
	switch {
	case v.Text == "" || Kind(v.Text[0]) == String:
		return collect(v, func(item Value) string { return item.Text })
	case Kind(v.Text[0]) == Int:
		return collect(v, func(item Value) int64 { return int64(item.Bits) })
	default:
		return collect(v, func(item Value) float64 { return math.Float64frombits(item.Bits) })
	}
}

func collect[T any](list Value, convert func(Value) T) []T {
	items := []T{}
	for item := range list.Items {
		items = append(items, convert(item))
	}
	return items
}

// validList reports whether some bytes are the Text of a List.
func validList(list []byte) bool {
	if len(list) < 2 {
		return len(list) == 0
	}
	at, kind := 1, Kind(list[0])
	// Most texts are short enough for a length of one byte.
	for kind == String && at < len(list) && list[at] < 0x80 {
		at += 1 + int(list[at])
	}
	if at > len(list) {
		return false
	}
	r := varint.NewReader(list[at:])
	for r.Len() > 0 {
		switch kind {
		case Int:
			r.Uint()
		case String:
			r.Bytes()
		case Float:
			if b := r.Take(8); len(b) < 8 || !finite(ReadValue(Float, b).Bits) {
				return false
			}
		default:
			return false
		}
	}
	return r.Err() == nil
}

// giveLists is give for a shape that has a list. It is apart, since one more case would keep fillsShort from being inlined.
func (s *shape) giveLists(to *states, end int) bool {
	for ; to.done < end; to.done++ {
		rec, size := &to.records[to.done], to.ends[to.done].Values-to.base-to.size
		padded := to.values[to.size:]
		if rec.Facts&HasState != 0 && (size > longestUnedited || !s.fitsShortLists(padded, int(size))) {
			return false
		}
		rec.Shape, to.size = uint16(s.index-1), to.size+size
	}
	return true
}

// fitsShortLists is fits for the first of some padded bytes, which are too few to pass a limit.
func (s *shape) fitsShortLists(padded []byte, end int) bool {
	at := 0
	for i := range s.columns {
		size := int(shortIntList(binary.LittleEndian.Uint64(padded[at:])))
		if kind := s.columns[i].Kind; kind != List || size == 0 {
			size = ValueSize(kind, padded[at:end])
		}
		at += size
		if size < 0 || at > end {
			return false
		}
	}
	return s.index > 0 && at == end
}

// shortIntList returns the size of the list value that begins a word, if that holds all of it and its items are whole numbers. Otherwise it returns 0.
func shortIntList(word uint64) uint32 {
	n := uint32(byte(word))
	if n == 0 || n-2 < 6 && Kind(word>>8) == Int && word>>(8*n%64)&0x80 == 0 {
		return 1 + n
	}
	return 0
}

// CheckSize says whether a state is within the limits, given its bytes and how many of them are those of lists.
func CheckSize(all, lists int) error {
	switch {
	case all-lists > MaxStateBytes:
		return fmt.Errorf("state takes %d bytes; the limit is %d", all-lists, MaxStateBytes)
	case lists > MaxListBytes:
		return fmt.Errorf("the state's lists take %d bytes; the limit is %d", lists, MaxListBytes)
	}
	return nil
}
