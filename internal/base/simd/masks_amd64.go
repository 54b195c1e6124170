package simd

//go:noescape
func runningMax(out *int16, items *uint32, n int, from, span uint32, shift, least int32)

//go:noescape
func match(found *Found, n int, sought *uint16, starts, limits, firsts *int16, last int, keys *uint16, gates *int16) int
