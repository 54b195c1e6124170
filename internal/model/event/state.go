package event

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// Kind is the type of a state field.
type Kind byte

// The kinds of value that a state may hold.
const (
	Null Kind = iota
	Bool
	Int
	Float
	String
	List
)

// Value is one field's value.
type Value struct {
	Kind Kind
	// Bits holds a Bool as 0 or 1, an Int as its two's complement, and a Float
	// as its IEEE 754 bits.
	Bits uint64
	// Text holds a String, or a List in the form that list.go describes.
	Text string
}

// Any returns the value as nil, bool, int64, float64, string, or a slice of one of the last three.
func (v Value) Any() any {
	switch v.Kind {
	case Bool:
		return v.Bits != 0
	case Int:
		return int64(v.Bits)
	case Float:
		return math.Float64frombits(v.Bits)
	case String:
		return v.Text
	case List:
		return v.slice()
	default:
		return nil
	}
}

// Field is a named value.
type Field struct {
	Name string
	Value
}

// State is a flat object in canonical form: equal objects have equal bytes.
// Shape changes rarely and is shared between states, so it is kept apart.
type State struct {
	// Shape lists the fields by name, each as kind, name length and name.
	Shape string
	// Values holds each field's value in that order, as AppendValue writes it.
	Values []byte
}

// NewState builds a state from fields in any order. It sorts them in place.
func NewState(fields ...Field) (State, error) {
	slices.SortFunc(fields, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	var shape, values []byte
	lists := 0
	for i, f := range fields {
		if i > 0 && f.Name == fields[i-1].Name {
			return State{}, fmt.Errorf("state field %q is given twice", f.Name)
		}
		shape = varint.AppendBytes(append(shape, byte(f.Kind)), f.Name)
		before := len(values)
		values = AppendValue(values, f.Value)
		if f.Kind == List {
			lists += len(values) - before
		}
	}
	if err := CheckSize(len(shape)+len(values), lists); err != nil {
		return State{}, err
	}
	return State{Shape: string(shape), Values: values}, nil
}

// AppendValue appends v's encoding, which does not include its kind.
func AppendValue(b []byte, v Value) []byte {
	switch v.Kind {
	case Bool:
		return append(b, byte(v.Bits&1))
	case Int:
		return binary.AppendVarint(b, int64(v.Bits))
	case Float:
		return binary.LittleEndian.AppendUint64(b, v.Bits)
	case String, List:
		return varint.AppendBytes(b, v.Text)
	default:
		return b
	}
}

// ValueSize returns the length of the value of kind k at the start of b, or -1
// if b does not hold one.
func ValueSize(k Kind, b []byte) int {
	r := reader{varint.NewReader(b), b}
	if r.skipValue(k); r.Err() != nil {
		return -1
	}
	return r.at()
}

// ReadValue decodes the value of kind k that fills b.
func ReadValue(k Kind, b []byte) Value {
	v := Value{Kind: k}
	switch k {
	case Bool:
		v.Bits = uint64(b[0] & 1)
	case Int:
		x, _ := binary.Varint(b)
		v.Bits = uint64(x)
	case Float:
		v.Bits = binary.LittleEndian.Uint64(b)
	case String, List:
		_, n := binary.Uvarint(b)
		v.Text = string(b[n:])
	}
	return v
}

// Column is one field of a shape.
type Column struct {
	Name string
	Kind Kind
}

// Columns lists a shape's fields in the order of their values.
func Columns(shape string) ([]Column, error) {
	var columns []Column
	for r := (reader{Reader: varint.NewReader([]byte(shape))}); r.Len() > 0; {
		c := Column{Kind: Kind(r.Byte())}
		c.Name = string(r.text(MaxStateBytes))
		if r.Err() != nil || c.Kind > List || len(columns) > 0 && columns[len(columns)-1].Name >= c.Name {
			return nil, errors.New("malformed state shape")
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// Fields yields the state's fields by name. The state must be well formed, as
// those from NewState and Decoder are.
func (s State) Fields() iter.Seq[Field] {
	return func(yield func(Field) bool) {
		columns, _ := Columns(s.Shape)
		b := s.Values
		for _, c := range columns {
			n := ValueSize(c.Kind, b)
			if n < 0 || !yield(Field{c.Name, ReadValue(c.Kind, b[:n])}) {
				return
			}
			b = b[n:]
		}
	}
}

// Equal reports whether two states hold the same fields.
func (s State) Equal(o State) bool { return s.Shape == o.Shape && string(s.Values) == string(o.Values) }

// Clone returns a state that shares no mutable memory with s.
func (s State) Clone() State { return State{s.Shape, slices.Clone(s.Values)} }
