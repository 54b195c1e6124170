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
	keys            []Key
	found           []Match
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

func (x *KeyIndex) build(k *Keyer, a *column.View, roles rules.Role, from, to int64) {
	x.table.Reset()
	clear(x.has[:])
	// Other partners' windows are much the same, and can then use it too.
	const spare = 3
	first, end := a.Between(from, to)
	first, end = max(first-spare, 0), min(end+spare, len(a.Classes))
	x.table.Reach, x.from, x.to, x.first = k.Reach(), from, to, a.First+int64(first)
	if first > 0 {
		x.from = min(from, a.Starts[first]+1)
	}
	x.to = max(to, a.Starts[end])
	x.met = slices.Grow(x.met[:0], end-first)[:end-first]
	for i := first; i < end; i++ {
		x.keys = k.Append(x.keys[:0], a, i, roles)
		for _, key := range x.keys {
			x.has[key.value()/64%filterWords] |= 1 << (key.value() % 64)
		}
		x.table.Insert(x.keys, Span{a.Starts[i], a.Starts[i+1], int32(i - first)})
	}
}

// Join appends the hits of a window, in any order. All calls between two of Reset must have views of one process and rule as a.
func (x *KeyIndex) Join(hits []Hit, k *Keyer, a, b *column.View, roles [2]rules.Role, w Window) []Hit {
	if w.From-w.Reach < x.from || w.To > x.to {
		x.build(k, a, roles[0], w.From-w.Reach, w.To)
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
		x.found = x.found[:0]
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
