package sdk

import (
	"errors"
	"fmt"
	"math"
	"unicode/utf8"
	"unsafe"

	"github.com/skewmon/skewmon/internal/model/event"
)

// itemKindShift is where a list's Field.bits have the kind of its items, above their number.
const itemKindShift = 56

// Ints returns a field that is a list of integers. Set copies the items, so the slice may change once that has returned.
//
// A long list is sent as its difference from the last, so keep its items in a steady order.
func Ints(name string, v []int64) Field { return listField(name, event.Int, v) }

// Floats is like Ints, for a list of finite floating-point numbers.
func Floats(name string, v []float64) Field { return listField(name, event.Float, v) }

// Strings is like Ints, for a list of UTF-8 texts.
func Strings(name string, v []string) Field { return listField(name, event.String, v) }

func listField[T any](name string, items event.Kind, v []T) Field {
	return Field{name, (*byte)(unsafe.Pointer(unsafe.SliceData(v))), uint64(items)<<itemKindShift | uint64(len(v))}
}

func itemsOf[T any](f *Field) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(f.data)), f.bits%(1<<itemKindShift))
}

var errItemText = errors.New("has an item that is not UTF-8")

// appendList appends the value of a field that is a list, which it first puts together in the builder.
func (f *Field) appendList(b []byte, list *event.ListBuilder) (_ []byte, err error) {
	list.Reset()
	for i := uint64(0); i < f.bits%(1<<itemKindShift) && err == nil; i++ {
		switch kind := event.Kind(f.bits >> itemKindShift); {
		case kind == event.Int:
			err = list.Add(event.Value{Kind: kind, Bits: uint64(itemsOf[int64](f)[i])})
		case kind == event.Float:
			err = list.Add(event.Value{Kind: kind, Bits: math.Float64bits(itemsOf[float64](f)[i])})
		case utf8.ValidString(itemsOf[string](f)[i]):
			err = list.Add(event.Value{Kind: kind, Text: itemsOf[string](f)[i]})
		default:
			err = errItemText
		}
	}
	if err != nil {
		return b, fmt.Errorf("field %q %w", f.name, err)
	}
	return list.AppendTo(b), nil
}
