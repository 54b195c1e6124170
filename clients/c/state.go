package main

// #include "skewmon.h"
import "C"

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unsafe"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

//export skewmonSet
func skewmonSet(number C.skewmon_process, given *C.skewmon_field, count C.size_t) C.int {
	p := find(number)
	if p == nil {
		return notOpen()
	}
	fields, err := p.appendFields(make([]sdk.Field, 0, 8), given, count)
	if err != nil {
		// The old state must not be judged any longer. The SDK ends it when it refuses a field.
		_ = p.Set(sdk.Float("refused", math.NaN()))
		return result(err, C.SKEWMON_INVALID)
	}
	return result(p.Set(fields...), C.SKEWMON_INVALID)
}

// appendFields copies no value, so the fields last only as long as the call from C.
func (p *process) appendFields(fields []sdk.Field, given *C.skewmon_field, count C.size_t) ([]sdk.Field, error) {
	if given == nil && count > 0 || count > event.MaxStateBytes {
		return nil, errors.New("the fields are NULL, or too many")
	}
	for i, f := range unsafe.Slice(given, count) {
		field, err := p.fieldOf(&f, i)
		if err != nil {
			return nil, fmt.Errorf("field %d %w", i+1, err)
		}
		fields = append(fields, field)
	}
	return fields, nil
}

func (p *process) fieldOf(f *C.skewmon_field, place int) (sdk.Field, error) {
	switch list := f.kind >= C.SKEWMON_INTS; {
	case f.name == nil:
		return sdk.Field{}, errors.New("has no name")
	case f.kind < C.SKEWMON_INT || f.kind > C.SKEWMON_STRINGS:
		return sdk.Field{}, errors.New("is of no known kind")
	case list && (f.integer < 0 || f.integer > event.MaxListBytes):
		return sdk.Field{}, errors.New("has too many items, or fewer than none")
	case f.data == nil && (f.kind == C.SKEWMON_STRING || list && f.integer > 0):
		return sdk.Field{}, errors.New("has NULL for its value")
	}
	name := p.keep(borrow(f.name), place)
	switch f.kind {
	case C.SKEWMON_INT:
		return sdk.Int(name, int64(f.integer)), nil
	case C.SKEWMON_FLOAT:
		return sdk.Float(name, float64(f.real)), nil
	case C.SKEWMON_BOOL:
		return sdk.Bool(name, f.integer != 0), nil
	case C.SKEWMON_STRING:
		return sdk.String(name, borrow((*C.char)(f.data))), nil
	case C.SKEWMON_INTS:
		return sdk.Ints(name, unsafe.Slice((*int64)(f.data), f.integer)), nil
	case C.SKEWMON_FLOATS:
		return sdk.Floats(name, unsafe.Slice((*float64)(f.data), f.integer)), nil
	}
	texts := make([]string, f.integer)
	for i, text := range unsafe.Slice((**C.char)(f.data), f.integer) {
		if text == nil {
			return sdk.Field{}, errors.New("has NULL for an item")
		}
		texts[i] = borrow(text)
	}
	return sdk.Strings(name, texts), nil
}

// keep gives a copy of a field's name, since the SDK remembers names. It is most likely the one that was last in that place.
func (p *process) keep(name string, place int) string {
	slot := &p.names[place%len(p.names)]
	if last := slot.Load(); last != nil && *last == name {
		return *last
	}
	kept := strings.Clone(name)
	slot.Store(&kept)
	return kept
}

// borrow views a C string. It counts the bytes itself, since a call of strlen would cost more than most names do.
func borrow(text *C.char) string {
	length := 0
	for *(*byte)(unsafe.Add(unsafe.Pointer(text), length)) != 0 {
		length++
	}
	return unsafe.String((*byte)(unsafe.Pointer(text)), length)
}
