// Package prefetch asks the processor for memory that will soon be read, and does not wait for it.
//
// Between two frames of a process, all that is known of it drops out of the caches. To fetch
// it back one line after another costs more than the work itself.
package prefetch

import "unsafe"

// most bounds one request. The processor follows a longer run by itself.
const most = 6 << 10

// Object fetches all of *p, which may be nil.
func Object[T any](p *T) { lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), most)) }

// Within fetches the Whole that *p may be the first part of.
func Within[Whole, Part any](p *Part) {
	var whole Whole
	lines(unsafe.Pointer(p), unsafe.Sizeof(whole))
}

// Slice fetches the first of the items.
func Slice[T any](items []T) {
	if len(items) > 0 {
		lines(unsafe.Pointer(&items[0]), min(uintptr(len(items))*unsafe.Sizeof(items[0]), most))
	}
}

// Text fetches the start of a string.
func Text(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), 1) }

// Room fetches the last item, and the memory that so many more will fill.
func Room[T any](items []T, more int) {
	Slice(items[max(len(items), 1)-1 : min(len(items)+max(more, 0), cap(items))])
}

// Pipeline calls work for each index below n. Before that it calls fetch with each depth below
// levels, a few indexes apart, so that what one asks for has come when the next follows a pointer in it.
func Pipeline(n, levels, apart int, fetch func(i, depth int), work func(i int)) {
	for i := -levels * apart; i < n; i++ {
		for depth := range levels {
			if ahead := i + (levels-depth)*apart; ahead >= 0 && ahead < n {
				fetch(ahead, depth)
			}
		}
		if i >= 0 {
			work(i)
		}
	}
}
