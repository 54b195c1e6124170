package simd

//go:noescape
func lastIn(items *uint32, n int, from, span uint32) int
