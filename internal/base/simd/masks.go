package simd

import "unsafe"

// Lanes is how many items are looked at together.
const Lanes = 16

// RunningMax sets each of out to the greatest so far of least, and of item-from+shift for the items that are at least from,
// by less than span. It stops at math.MaxInt16. Neither span nor shift may pass 1<<30, and least must not be negative.
func RunningMax[T ~uint32](out []int16, items []T, from, span T, shift int32, least int16) {
	const each = Lanes / 2
	out, whole := out[:len(items)], len(items)/each*each
	if whole > 0 {
		runningMax(&out[0], (*uint32)(unsafe.Pointer(&items[0])), whole/each, uint32(from), uint32(span), shift, int32(least))
		least = out[whole-1]
	}
	eachMax(out[whole:], items[whole:], from, span, shift, least)
}

func eachMax[T ~uint32](out []int16, items []T, from, span T, shift int32, most int16) {
	for i, item := range items {
		if item-from < span {
			most = int16(min(max(int32(most), int32(item-from)+shift), 1<<15-1))
		}
		out[i] = most
	}
}

// Found is a probe that has met some of the Lanes rows from First on, or may meet later ones.
type Found struct {
	Probe, First uint16
	// Rows has a bit for each that it has met. Further is not 0 if the last one's gate was open.
	Rows, Further uint16
}

// Probes are columns of one length. Each begins at the row Firsts[min(Starts[i], len(Firsts)-1)], and
// meets those that have its key, and a gate below its limit. A key of 0 meets none.
type Probes[K ~uint16] struct {
	Keys           []K
	Starts, Limits []int16
	Firsts         []int16
}

// Match returns what they find, in the memory of found. There must be Lanes rows from each of Firsts on, whose last is its greatest.
func (p *Probes[K]) Match(found []Found, keys []K, gates []int16) []Found {
	n, last := len(p.Keys), len(p.Firsts)-1
	_, _, _, _ = keys[p.Firsts[last]+Lanes-1], gates[p.Firsts[last]+Lanes-1], p.Starts[:n], p.Limits[:n]
	if cap(found) < n {
		found = make([]Found, n)
	}
	raw := func(list []K) *uint16 { return (*uint16)(unsafe.Pointer(unsafe.SliceData(list))) }
	return found[:match(unsafe.SliceData(found), n, raw(p.Keys), unsafe.SliceData(p.Starts), unsafe.SliceData(p.Limits), &p.Firsts[0], last, raw(keys), &gates[0])]
}
