//go:build !amd64

package simd

import "unsafe"

func runningMax(out *int16, items *uint32, n int, from, span uint32, shift, least int32) {
	eachMax(unsafe.Slice(out, n*Lanes/2), unsafe.Slice(items, n*Lanes/2), from, span, shift, int16(least))
}

func match(found *Found, n int, sought *uint16, starts, limits, firsts *int16, last int, keys *uint16, gates *int16) int {
	out, first := unsafe.Slice(found, n)[:0], unsafe.Slice(firsts, last+1)
	allKeys, allGates := unsafe.Slice(keys, first[last]+Lanes), unsafe.Slice(gates, first[last]+Lanes)
	for i, key := range unsafe.Slice(sought, n) {
		f, limit := Found{Probe: uint16(i), First: uint16(first[min(int(unsafe.Slice(starts, n)[i]), last)])}, unsafe.Slice(limits, n)[i]
		for lane := range uint16(Lanes) {
			if allKeys[f.First+lane] == key && allGates[f.First+lane] < limit {
				f.Rows |= 1 << lane
			}
		}
		if allGates[f.First+Lanes-1] < limit {
			f.Further = 1
		}
		if key != 0 && f.Rows|f.Further != 0 {
			out = append(out, f)
		}
	}
	return len(out)
}
