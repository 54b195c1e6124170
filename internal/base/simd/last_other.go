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

func fruitless(items []uint32, searches []Search, tags []uint32) (n int) {
	for _, s := range searches {
		var found uint64
		if s.End >= Window && uint(s.End) <= uint(len(items)) {
			for _, item := range items[s.End-Window : s.End] {
				found |= uint64(item-s.From) - uint64(s.Span)
			}
		}
		tags[n] = s.Tag
		n += int(^found >> 63)
	}
	return n
}
