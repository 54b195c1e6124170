package event

import "unsafe"

// BytesOf is the memory that a slice holds.
func BytesOf[T any](s []T) int {
	var item T
	return cap(s) * int(unsafe.Sizeof(item))
}
