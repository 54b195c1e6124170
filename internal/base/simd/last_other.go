//go:build !amd64

package simd

import (
	"slices"
	"unsafe"
)

func lastIn(items *uint32, n int, from, span uint32) int {
	for i, item := range slices.Backward(unsafe.Slice(items, n)) {
		if item-from < span {
			return i
		}
	}
	return -1
}
