package simd

//go:noescape
func lastIn(items *uint32, n int, from, span uint32) int

//go:noescape
func fruitless(items []uint32, searches []Search, tags []uint32) int
