// Command c is libskewmon: the Go SDK behind the C interface of skewmon.h. scripts/build-c builds it.
package main

// #include "skewmon.h"
// void skewmonNote(const char *text, size_t length);
// static void note(_GoString_ text) { skewmonNote(_GoStringPtr(text), _GoStringLen(text)); }
import "C"

import (
	"errors"
	"strings"

	"github.com/skewmon/skewmon/sdk"
)

func main() {}

// result leaves an error's message with the calling thread, and gives its code. One that the SDK has no name for gets the code otherwise.
func result(err error, otherwise C.int) C.int {
	code := otherwise
	switch {
	case err == nil:
		return C.SKEWMON_OK
	case errors.Is(err, sdk.ErrSuperseded):
		code = C.SKEWMON_SUPERSEDED
	case errors.Is(err, sdk.ErrSealed):
		code = C.SKEWMON_SEALED
	case errors.Is(err, sdk.ErrOverloaded):
		code = C.SKEWMON_OVERLOADED
	case errors.Is(err, sdk.ErrClosed):
		code = C.SKEWMON_CLOSED
	}
	C.note("skewmon: " + strings.TrimPrefix(err.Error(), "skewmon: "))
	return code
}

func invalid(why string) C.int { return result(errors.New(why), C.SKEWMON_INVALID) }

func notOpen() C.int { return result(errors.New("the process is not open"), C.SKEWMON_CLOSED) }
