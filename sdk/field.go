package sdk

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Field is one named value of a state.
type Field struct {
	name string
	// A text is the bits bytes at data, and a list is as listField makes it. For any other value, data points into kinds.
	// Four words travel in registers, and a fifth would slow Set by a tenth.
	data *byte
	bits uint64
}

var kinds = [...]byte{event.Bool: byte(event.Bool), event.Int: byte(event.Int), event.Float: byte(event.Float)}

// Int returns an integer field.
func Int(name string, v int64) Field { return Field{name, &kinds[event.Int], uint64(v)} }

// Float returns a floating-point field. The value must be finite.
func Float(name string, v float64) Field {
	return Field{name, &kinds[event.Float], math.Float64bits(v)}
}

// Bool returns a boolean field.
func Bool(name string, v bool) Field {
	return Field{name, &kinds[event.Bool], uint64(varint.Bit(v, 1))}
}

// String returns a text field. The value must be UTF-8.
func String(name, v string) Field { return Field{name, unsafe.StringData(v), uint64(len(v))} }

func (f *Field) kind() event.Kind {
	if f.data == &kinds[event.Int] || f.data == &kinds[event.Bool] || f.data == &kinds[event.Float] {
		return event.Kind(*f.data)
	}
	if f.bits>>itemKindShift != 0 {
		return event.List
	}
	return event.String
}

func (f *Field) appendValue(b []byte) ([]byte, error) {
	v := event.Value{Kind: f.kind(), Bits: f.bits}
	switch {
	case v.Kind == event.Float && !(math.Abs(math.Float64frombits(f.bits)) <= math.MaxFloat64):
		return b, fmt.Errorf("field %q is not a finite number", f.name)
	case v.Kind != event.String:
	case f.bits > event.MaxStateBytes:
		return b, tooLarge(int(f.bits))
	default:
		if v.Text = unsafe.String(f.data, f.bits); !utf8.ValidString(v.Text) {
			return b, fmt.Errorf("field %q is not UTF-8", f.name)
		}
	}
	return event.AppendValue(b, v), nil
}

// maxLayouts is how many lists of fields a process can alternate between without allocating.
const maxLayouts = 8

// layout remembers how to encode one list of field names and kinds.
type layout struct {
	columns []event.Column
	shape   string
	// order lists the fields' positions by name.
	order []int
	// list is scratch space.
	list event.ListBuilder
}

func newLayout(fields []Field) (layout, error) {
	var l layout
	sorted := make([]event.Field, len(fields))
	for i, f := range fields {
		if !utf8.ValidString(f.name) {
			return l, fmt.Errorf("the name of field %d is not UTF-8", i+1)
		}
		sorted[i] = event.Field{Name: f.name, Value: event.Value{Kind: f.kind()}}
		l.columns, l.order = append(l.columns, event.Column{Name: f.name, Kind: f.kind()}), append(l.order, i)
	}
	slices.SortFunc(l.order, func(a, b int) int { return strings.Compare(l.columns[a].Name, l.columns[b].Name) })
	state, err := event.NewState(sorted...)
	l.shape = state.Shape
	return l, err
}

func (l *layout) fits(fields []Field) bool {
	if len(fields) != len(l.columns) {
		return false
	}
	for i := range fields {
		if f := &fields[i]; f.kind() != l.columns[i].Kind || f.name != l.columns[i].Name {
			return false
		}
	}
	return true
}

// layouts holds the newest layouts, with the one in use first.
type layouts []layout

// choose puts the layout of fields first.
func (ls *layouts) choose(fields []Field) error {
	for i := range *ls {
		if (*ls)[i].fits(fields) {
			(*ls)[0], (*ls)[i] = (*ls)[i], (*ls)[0]
			return nil
		}
	}
	l, err := newLayout(fields)
	if err == nil {
		*ls = slices.Insert((*ls)[:min(len(*ls), maxLayouts-1)], 0, l)
	}
	return err
}

// encode overwrites state with fields.
func (ls *layouts) encode(state *event.State, fields []Field) (err error) {
	if len(*ls) == 0 || !(*ls)[0].fits(fields) {
		if err := ls.choose(fields); err != nil {
			return err
		}
	}
	l, values, lists := &(*ls)[0], state.Values[:0], 0
	for _, i := range l.order {
		switch f := &fields[i]; {
		case f.data == &kinds[event.Int]:
			values = binary.AppendVarint(values, int64(f.bits))
		case f.kind() == event.List:
			lists -= len(values)
			values, err = f.appendList(values, &l.list)
			lists += len(values)
		default:
			values, err = f.appendValue(values)
		}
		if err != nil {
			return err
		}
	}
	if size := len(l.shape) + len(values) - lists; size > event.MaxStateBytes {
		return tooLarge(size)
	}
	if lists > event.MaxListBytes {
		return event.CheckSize(lists, lists)
	}
	state.Shape, state.Values = l.shape, values
	return nil
}

func tooLarge(size int) error {
	return fmt.Errorf("the state takes %d bytes or more; the limit is %d", size, event.MaxStateBytes)
}
