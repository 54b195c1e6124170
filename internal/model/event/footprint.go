package event

import "unsafe"

// BytesOf is the memory that a slice holds.
func BytesOf[T any](s []T) int {
	var item T
	return cap(s) * int(unsafe.Sizeof(item))
}

// Footprint is about how much memory the table holds.
func (t *Table) Footprint() int {
	return BytesOf(t.Ends) + BytesOf(t.Links) + BytesOf(t.Values) + BytesOf(t.Fulls) + BytesOf(t.Peers) + BytesOf(t.extra) + BytesOf(t.unpacked)
}
