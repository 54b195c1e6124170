package join

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// KeyIndex is an Index by keys. It serves any rule and any view, at a greater cost for each spell.
type KeyIndex struct {
	table Table
	// from and to are the window for which it has every spell, and first is the index in the track from which spans count.
	from, to, first int64
	// It covers so many spells, which the table has if it is filled.
	spells    int
	filled    bool
	keys, own []Key
	found     []Match
	// met has, for each of the indexed spells, the last probe that met it.
	met    []int
	probes int
	// has is a Bloom filter of the keys' values, which spares most of a partner's items the table.
	has [filterWords]uint64
}

const filterWords = 128

// mayHave reports whether any of some items may be in the table.
func (x *KeyIndex) mayHave(items []rules.Element) bool {
	var found uint64
	for _, item := range items {
		value := valueOf(item)
		found |= x.has[value/64%filterWords] >> (value % 64)
	}
	return found&1 != 0
}

// Reset empties the index.
func (x *KeyIndex) Reset() { x.from, x.to = column.Dusk, column.Dawn }

// cover has it serve a window. The table is filled only when a search needs it.
func (x *KeyIndex) cover(a *column.View, from, to int64, filtered bool) {
	// Other partners' windows are much the same, and can then use it too.
	const spare = 3
	first, end := a.Between(from, to)
	first, end = max(first-spare, 0), min(end+spare, len(a.Classes))
	x.from, x.to, x.first, x.spells, x.filled = from, max(to, a.Starts[end]), a.First+int64(first), end-first, false
	if first > 0 {
		x.from = min(from, a.Starts[first]+1)
	}
	clear(x.has[:])
	for i := first; filtered && i < end; i++ {
		for _, item := range a.Items(i) {
			x.has[valueOf(item)/64%filterWords] |= 1 << (valueOf(item) % 64)
		}
	}
}

func (x *KeyIndex) fill(k *Keyer, a *column.View, roles rules.Role, w Window) {
	// The view may lack some of what an earlier one covered.
	x.cover(a, w.From-w.Reach, w.To, k.HasItems())
	x.table.Reset()
	x.table.Reach, x.filled, x.met = k.Reach(), true, slices.Grow(x.met[:0], x.spells)[:x.spells]
	first := int(x.first - a.First)
	for i := first; i < first+x.spells; i++ {
		x.own = k.Append(x.own[:0], a, i, roles)
		x.table.Insert(x.own, Span{a.Starts[i], a.Starts[i+1], int32(i - first)})
	}
}

// compare appends the hits of one of b's spells, whose keys are x.keys, with some of a's. It reports whether those were few enough.
func (x *KeyIndex) compare(hits []Hit, k *Keyer, a *column.View, roles rules.Role, own Span, w Window) ([]Hit, bool) {
	const most = 256
	first, end := a.Between(max(own.Start, w.From)-w.Reach, min(own.End+w.Reach+1, w.To))
	before, work := len(hits), 0
	meets := func(key Key) bool { return slices.ContainsFunc(x.own, key.meets) }
	for i := first; i < end; i++ {
		x.own = k.Append(x.own[:0], a, i, roles)
		if work += (1 + len(x.own)) * len(x.keys); work > most {
			return hits[:before], false
		}
		if later := max(a.Starts[i], own.Start); later >= w.From && slices.ContainsFunc(x.keys, meets) {
			hits = append(hits, Hit{later, int32(i), own.Of})
		}
	}
	return hits, true
}

// Join appends the hits of a window, in any order. All calls between two of Reset must have views of one process and rule as a.
func (x *KeyIndex) Join(hits []Hit, k *Keyer, a, b *column.View, roles [2]rules.Role, w Window) []Hit {
	if w.From-w.Reach < x.from || w.To > x.to {
		x.cover(a, w.From-w.Reach, w.To, k.HasItems())
	}
	filtered := k.HasItems() && !a.Wild && !b.Wild
	for j, end := b.Between(w.From-w.Reach, w.To); j < end; j++ {
		if filtered && !x.mayHave(b.Items(j)) {
			continue
		}
		from, to := b.Starts[j]-w.Reach, min(b.Starts[j+1]+w.Reach, w.To-1)
		if b.Starts[j] < w.From {
			// It has met all that began before the window.
			from = w.From
		}
		x.keys = k.Append(x.keys[:0], b, j, roles[1])
		var few bool
		if filtered && !x.filled {
			// Most spells have a few items, and are within reach of a few others.
			hits, few = x.compare(hits, k, a, roles[0], Span{b.Starts[j], b.Starts[j+1], int32(j)}, w)
		}
		if few {
			continue
		}
		if x.found = x.found[:0]; !x.filled {
			x.fill(k, a, roles[0], w)
		}
		if slices.ContainsFunc(x.keys, Key.Wild) {
			for i, last := a.Between(max(from, w.From-w.Reach), to+1); i < last; i++ {
				x.found = append(x.found, Match{Span: Span{Start: a.Starts[i], Of: int32(a.First + int64(i) - x.first)}})
			}
		} else {
			x.table.Seek(x.keys, from, to, 0)
			x.found = x.table.Finish(x.found)
		}
		x.probes++
		for _, s := range x.found {
			if later := max(s.Start, b.Starts[j]); later >= w.From && x.met[s.Of] != x.probes {
				x.met[s.Of] = x.probes
				hits = append(hits, Hit{later, s.Of + int32(x.first-a.First), int32(j)})
			}
		}
	}
	return hits
}
