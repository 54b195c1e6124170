// Package simd searches short lists of numbers with vector instructions, where the processor has them.
package simd

import "unsafe"

// LastIn returns the index of the last item that is at least from, by less than span, or else -1.
func LastIn[T ~uint32](items []T, from, span T) int {
	return lastIn((*uint32)(unsafe.Pointer(unsafe.SliceData(items))), len(items), uint32(from), uint32(span))
}
