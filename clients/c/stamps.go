package main

// #include "skewmon.h"
import "C"

import (
	"fmt"
	"unsafe"

	"github.com/skewmon/skewmon/sdk"
)

const unknownForm = "the stamp's form is neither SKEWMON_STAMP_BYTES nor SKEWMON_STAMP_TEXT"

//export skewmonStamp
func skewmonStamp(number C.skewmon_process, form C.int, buffer unsafe.Pointer, room C.size_t, length *C.size_t) C.int {
	if length == nil || buffer == nil {
		return invalid("there is no place for the stamp or its length")
	}
	*length = 0
	p := find(number)
	if p == nil {
		return notOpen()
	}
	stamp := make([]byte, 0, 128)
	switch form {
	case C.SKEWMON_STAMP_BYTES:
		stamp, _ = p.Stamp().AppendBinary(stamp) // It never fails.
	case C.SKEWMON_STAMP_TEXT:
		stamp = append(stamp, p.Stamp().String()...)
	default:
		return invalid(unknownForm)
	}
	if C.size_t(len(stamp)) > room {
		return invalid(fmt.Sprintf("the stamp takes %d bytes, and has room for %d", len(stamp), room))
	}
	*length = C.size_t(copy(unsafe.Slice((*byte)(buffer), len(stamp)), stamp))
	return C.SKEWMON_OK
}

//export skewmonReceive
func skewmonReceive(number C.skewmon_process, form C.int, buffer unsafe.Pointer, length C.size_t) C.int {
	p := find(number)
	switch {
	case p == nil:
		return notOpen()
	case buffer == nil || length > C.SKEWMON_STAMP_MAX:
		return invalid("the stamp is NULL, or too long to be one")
	}
	var stamp sdk.Stamp
	var err error
	switch given := unsafe.Slice((*byte)(buffer), length); form {
	case C.SKEWMON_STAMP_BYTES:
		err = stamp.UnmarshalBinary(given)
	case C.SKEWMON_STAMP_TEXT:
		err = stamp.UnmarshalText(given)
	default:
		return invalid(unknownForm)
	}
	if err == nil {
		p.Receive(stamp)
	}
	return result(err, C.SKEWMON_INVALID)
}
