package match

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

// operand holds the fields of one state that a condition reads.
type operand struct {
	slots []value
	shape string
	// columns is the layout of shape, as far as the last field that is read.
	columns []column
}

// layouts finds, once for each shape, where a condition's fields are.
type layouts struct {
	fields []string
	cache  map[string][]column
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
		n := event.ValueSize(c.kind, b)
		if c.slot >= 0 {
			o.slots[c.slot] = borrow(c.kind, b[:n])
		}
		b = b[n:]
	}
	return o.slots
}

// borrow is event.ReadValue without the copy of a string.
func borrow(kind event.Kind, b []byte) value {
	if kind != event.String {
		return event.ReadValue(kind, b)
	}
	text := b[event.ValueSize(event.Int, b):]
	return value{Kind: kind, Text: unsafe.String(unsafe.SliceData(text), len(text))}
}

func (l *layouts) reshape(o *operand, shape string) {
	columns, ok := l.cache[shape]
	if !ok {
		all, _ := event.Columns(shape) // the decoder has checked it
		for _, c := range all {
			columns = append(columns, column{c.Kind, slices.Index(l.fields, c.Name)})
		}
		for len(columns) > 0 && columns[len(columns)-1].slot < 0 {
			columns = columns[:len(columns)-1]
		}
		if len(l.cache) >= maxLayouts {
			clear(l.cache)
		}
		l.cache[shape] = columns
	}
	o.shape, o.columns = shape, columns
	for i := range o.slots {
		o.slots[i] = value{Kind: absent}
	}
}
