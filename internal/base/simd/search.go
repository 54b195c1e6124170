package simd

import "unsafe"

// Window is how many items a Search looks at.
const Window = 16

// Search asks for an item that is at least From, by less than Span, among the Window before index End.
type Search struct {
	End, From, Span uint32
	// Tag is the caller's.
	Tag uint32
}

// Fruitless writes to tags those of the searches that find nothing, and returns how many they are.
// One whose window does not lie within the items finds nothing. Which do comes at random, so it does not branch on that.
func Fruitless[T ~uint32](items []T, searches []Search, tags []uint32) int {
	return fruitless(unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(items))), len(items)), searches, tags[:len(searches)])
}
