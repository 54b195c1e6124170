package sdk

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/pack"
)

// Field is one named value of a state.
type Field struct{ f event.Field }

// Int returns an integer field.
func Int(name string, v int64) Field {
	return Field{event.Field{Name: name, Value: event.Value{Kind: event.Int, Bits: uint64(v)}}}
}

// Float returns a floating-point field. The value must be finite.
func Float(name string, v float64) Field {
	return Field{event.Field{Name: name, Value: event.Value{Kind: event.Float, Bits: math.Float64bits(v)}}}
}

// Bool returns a boolean field.
func Bool(name string, v bool) Field {
	return Field{event.Field{Name: name, Value: event.Value{Kind: event.Bool, Bits: uint64(pack.Bit(v, 1))}}}
}

// String returns a text field. The value must be UTF-8.
func String(name, v string) Field {
	return Field{event.Field{Name: name, Value: event.Value{Kind: event.String, Text: v}}}
}

// maxLayouts is how many lists of fields a process can alternate between without allocating.
const maxLayouts = 8

// layout remembers how to encode one list of field names and kinds.
type layout struct {
	columns []event.Column
	shape   string
	// order lists the fields' positions by name.
	order []int
}

func newLayout(fields []Field) (layout, error) {
	var l layout
	sorted := make([]event.Field, len(fields))
	for i, f := range fields {
		if !utf8.ValidString(f.f.Name) {
			return l, fmt.Errorf("the name of field %d is not UTF-8", i+1)
		}
		sorted[i] = event.Field{Name: strings.Clone(f.f.Name), Value: event.Value{Kind: f.f.Kind}}
		l.columns, l.order = append(l.columns, event.Column{Name: sorted[i].Name, Kind: f.f.Kind}), append(l.order, i)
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
		if f := &fields[i].f; f.Kind != l.columns[i].Kind || f.Name != l.columns[i].Name {
			return false
		}
	}
	return true
}

// layouts holds the most recently added layouts.
type layouts []layout

func (ls *layouts) find(fields []Field) (*layout, error) {
	for i := range *ls {
		if l := &(*ls)[i]; l.fits(fields) {
			return l, nil
		}
	}
	l, err := newLayout(fields)
	if err != nil {
		return nil, err
	}
	*ls = slices.Insert((*ls)[:min(len(*ls), maxLayouts-1)], 0, l)
	return &(*ls)[0], nil
}

// encode overwrites state with fields.
func (ls *layouts) encode(state *event.State, fields []Field) error {
	l, err := ls.find(fields)
	if err != nil {
		return err
	}
	state.Shape, state.Values = l.shape, state.Values[:0]
	for _, i := range l.order {
		switch f := &fields[i].f; {
		case len(f.Text) > event.MaxStateBytes:
			return tooLarge(len(f.Text))
		case f.Kind == event.String && !utf8.ValidString(f.Text):
			return fmt.Errorf("field %q is not UTF-8", l.columns[i].Name)
		case f.Kind == event.Float && !(math.Abs(math.Float64frombits(f.Bits)) <= math.MaxFloat64):
			return fmt.Errorf("field %q is not a finite number", l.columns[i].Name)
		default:
			state.Values = event.AppendValue(state.Values, f.Value)
		}
	}
	if size := len(state.Shape) + len(state.Values); size > event.MaxStateBytes {
		return tooLarge(size)
	}
	return nil
}

func tooLarge(size int) error {
	return fmt.Errorf("the state takes %d bytes or more; the limit is %d", size, event.MaxStateBytes)
}
