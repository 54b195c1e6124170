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
	// has is a Bloom filter of the items' values, and sifted has those of a partner's spell that pass it.
	has    []uint64
	sifted []rules.Element
	// credit is how many more items may be scanned before a table would have been cheaper.
	credit int
}

const (
	// The filter has a word for each item of a spell, between these. One spell's items are mostly the last one's.
	leastWords, mostWords = 1 << 7, 1 << 14
	// To put an item in the table costs as much as scansPerInsert looks at it, and to search that as much as scansPerSearch.
	scansPerInsert, scansPerSearch = 12, 256
)

func (x *KeyIndex) wordOf(value uint32) *uint64 { return &x.has[value/64&uint32(len(x.has)-1)] }

// sift returns those of some items that a covered spell may have. The loop does not branch on that.
func (x *KeyIndex) sift(items []rules.Element) []rules.Element {
	x.sifted = slices.Grow(x.sifted[:0], len(items))
	sifted, n := x.sifted[:len(items)], 0
	for _, item := range items {
		sifted[n] = item
		n += int(*x.wordOf(valueOf(item)) >> (valueOf(item) % 64) & 1)
	}
	return sifted[:n]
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
	if !filtered {
		return
	}
	words := leastWords
	for first < end && words < min(len(a.Items(end-1)), mostWords) {
		words *= 2
	}
	x.has, x.credit = append(x.has[:0], make([]uint64, words)...), 0
	for i := first; i < end; i++ {
		items := a.Items(i)
		for _, item := range items {
			*x.wordOf(valueOf(item)) |= 1 << (valueOf(item) % 64)
		}
		x.credit += scansPerInsert * len(items)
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
	var sought uint64
	for _, key := range x.keys {
		sought |= 1 << (key.value() % 64)
	}
	first, end := a.Between(max(own.Start, w.From)-w.Reach, min(own.End+w.Reach+1, w.To))
	before, credit := len(hits), x.credit+scansPerSearch
	meets := func(key Key) bool { return slices.ContainsFunc(x.keys, key.meets) }
	for i := first; i < end; i++ {
		later, items := max(a.Starts[i], own.Start), a.Items(i)
		if later < w.From || a.Classes[i] == rules.Never {
			continue
		}
		x.own = x.own[:0]
		for n, item := range items {
			if sought>>(valueOf(item)%64)&1 != 0 {
				x.own = k.appendItems(x.own, items[n:n+1], roles)
			}
		}
		if credit -= 1 + len(items) + len(x.own)*len(x.keys); credit < 0 {
			return hits[:before], false
		}
		if slices.ContainsFunc(x.own, meets) {
			hits = append(hits, Hit{later, int32(i), own.Of})
		}
	}
	x.credit = min(x.credit, credit)
	return hits, true
}

// Join appends the hits of a window, in any order. All calls between two of Reset must have views of one process and rule as a.
func (x *KeyIndex) Join(hits []Hit, k *Keyer, a, b *column.View, roles [2]rules.Role, w Window) []Hit {
	if w.From-w.Reach < x.from || w.To > x.to {
		x.cover(a, w.From-w.Reach, w.To, k.HasItems())
	}
	filtered := k.HasItems() && !a.Wild && !b.Wild
	for j, end := b.Between(w.From-w.Reach, w.To); j < end; j++ {
		if !filtered {
			x.keys = k.Append(x.keys[:0], b, j, roles[1])
		} else if x.keys = k.appendItems(x.keys[:0], x.sift(b.Items(j)), roles[1]); len(x.keys) == 0 || b.Classes[j] == rules.Never {
			continue
		}
		from, to := b.Starts[j]-w.Reach, min(b.Starts[j+1]+w.Reach, w.To-1)
		if b.Starts[j] < w.From {
			// It has met all that began before the window.
			from = w.From
		}
		var few bool
		if filtered && !x.filled {
			// Most spells have a few items that pass the filter, and are within reach of a few others.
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
