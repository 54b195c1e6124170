package rules

import (
	"slices"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// maxLayouts bounds the cache of shapes, which clients control.
const maxLayouts = 1024

// column says where one value of a state goes: to a slot, or nowhere if -1.
type column struct {
	kind event.Kind
	slot int
}

// layout describes a shape.
type layout struct {
	// columns go as far as the last field that is read, and lists says that any field is one.
	columns []column
	lists   bool
}

// operand holds the fields of one state that a condition reads.
type operand struct {
	slots []value
	shape string
	layout
}

// layouts finds, once for each shape, where a condition's fields are.
type layouts struct {
	fields []string
	cache  map[string]layout
}

func (l *layouts) newOperand(kind event.Kind) operand {
	return operand{slots: slices.Repeat([]value{{Kind: kind}}, len(l.fields))}
}

// load fills o from s. Its strings point into s, so they must not be kept.
func (l *layouts) load(o *operand, s event.State) []value {
	if s.Shape != o.shape {
		l.reshape(o, s.Shape)
	}
	b := s.Values
	for _, c := range o.columns {
		if c.kind == event.Int && b[0] < 0x80 && c.slot >= 0 {
			v := &o.slots[c.slot]
			v.Kind, v.Bits, b = event.Int, uint64(varint.Unzigzag(uint64(b[0]))), b[1:]
			continue
		}
		if c.kind == event.List && b[0] < 0x80 && c.slot >= 0 {
			text := b[1:][:b[0]]
			o.slots[c.slot], b = value{Kind: event.List, Text: unsafe.String(unsafe.SliceData(text), len(text))}, b[1+len(text):]
			continue
		}
		n := valueSize(c.kind, b)
		if c.slot >= 0 {
			o.slots[c.slot] = borrow(c.kind, b[:n])
		}
		b = b[n:]
	}
	return o.slots
}

// valueSize is event.ValueSize without its check of a list's items.
func valueSize(kind event.Kind, b []byte) int {
	if kind != event.List {
		return event.ValueSize(kind, b)
	}
	r := varint.NewReader(b)
	r.Bytes()
	return len(b) - r.Len()
}

// borrow is event.ReadValue without the copy of a string.
func borrow(kind event.Kind, b []byte) value {
	if kind != event.String && kind != event.List {
		return event.ReadValue(kind, b)
	}
	text := b[event.ValueSize(event.Int, b):]
	return value{Kind: kind, Text: unsafe.String(unsafe.SliceData(text), len(text))}
}

func (l *layouts) reshape(o *operand, shape string) {
	known, ok := l.cache[shape]
	if !ok {
		all, _ := event.Columns(shape) // the decoder has checked it
		var columns []column
		for _, c := range all {
			columns = append(columns, column{c.Kind, slices.Index(l.fields, c.Name)})
			known.lists = known.lists || c.Kind == event.List
		}
		for len(columns) > 0 && columns[len(columns)-1].slot < 0 {
			columns = columns[:len(columns)-1]
		}
		if len(l.cache) >= maxLayouts {
			clear(l.cache)
		}
		known.columns = columns
		l.cache[shape] = known
	}
	o.shape, o.layout = shape, known
	for i := range o.slots {
		o.slots[i] = value{Kind: absent}
	}
}
