package join

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Span is the time for which something had a key. Of is the caller's number for that.
type Span struct {
	Start, End int64
	Of         int32
}

// Table is a hash table of spans by key. A search stops at the spans that ended before its time,
// so it is quickest if they are inserted roughly in order. The zero value is empty, and compares classes for equality.
type Table struct {
	// Reach is that of the rule's classes.
	Reach   rules.Class
	buckets []link
	entries []entry
	// wild is the chain of Wild keys.
	wild link
	// roles and families have a bit for each that some key has.
	roles, families uint8
}

// link leads to a chain of entries, newest first. index is that of the first plus one, and end the latest End of all.
type link struct {
	end   int64
	index int32
}

type entry struct {
	start, end, nextEnd int64
	of, next            int32
	key                 Key
}

const leastBuckets, mostBuckets = 1 << 8, 1 << 20

// Len counts the spans.
func (t *Table) Len() int { return len(t.entries) }

func (t *Table) chain(key Key) *link {
	if key.Wild() {
		return &t.wild
	}
	// Small classes are common, and stay in few cache lines.
	const roleStride = 0x9e37
	return &t.buckets[(key.value()+roleStride*uint32(key.roles()))&uint32(len(t.buckets)-1)]
}

// Insert adds a span. If the key's newest is of the same thing and touches it, the two become one.
func (t *Table) Insert(key Key, s Span) {
	if len(t.entries) > 0 {
		if head := t.chain(key); head.index != 0 && t.entries[head.index-1].extend(key, s) {
			head.end = max(head.end, s.End)
			return
		}
	}
	if len(t.entries) >= len(t.buckets)/2 && len(t.buckets) < mostBuckets {
		t.buckets = make([]link, max(4*len(t.buckets), leastBuckets))
		t.Drop(math.MinInt64)
	}
	t.roles |= 1 << key.roles()
	if t.Reach > 0 {
		t.families |= 1 << rules.Class(key.value()).Family()
	}
	t.push(entry{start: s.Start, end: s.End, of: s.Of, key: key})
}

func (e *entry) extend(key Key, s Span) bool {
	if e.of != s.Of || e.key != key || s.Start > e.end || s.End < e.start {
		return false
	}
	e.start, e.end = min(e.start, s.Start), max(e.end, s.End)
	return true
}

func (t *Table) push(e entry) {
	head := t.chain(e.key)
	if head.index == 0 {
		head.end = math.MinInt64
	}
	e.next, e.nextEnd = head.index, head.end
	t.entries = append(t.entries, e)
	head.index, head.end = int32(len(t.entries)), max(head.end, e.end)
}

// Drop removes the spans that ended before a label.
func (t *Table) Drop(before int64) {
	old := t.entries
	t.unlink()
	for i := range old {
		if old[i].end >= before {
			t.push(old[i])
		}
	}
	if cap(t.entries) > 8*len(t.entries)+leastBuckets {
		t.entries = slices.Clone(t.entries)
	}
}

// Reset empties the table.
func (t *Table) Reset() {
	t.unlink()
	t.roles, t.families = 0, 0
}

func (t *Table) unlink() {
	if len(t.entries) < len(t.buckets)/8 {
		for i := range t.entries {
			*t.chain(t.entries[i].key) = link{}
		}
	} else {
		clear(t.buckets)
	}
	t.entries, t.wild = t.entries[:0], link{}
}

// Find appends the spans that begin at or before one label, end at or after another, and whose keys are Wild or meet one
// of some keys. None of those may be Wild. A span is appended for each key that it meets.
func (t *Table) Find(found []Span, keys []Key, from, to int64) []Span {
	if len(t.entries) == 0 {
		return found
	}
	found = t.walk(found, newKey(uint32(rules.Wild), 0), from, to)
	for _, key := range keys {
		for roles := rules.RoleA; roles <= bothRoles; roles++ {
			if t.roles&(1<<roles) == 0 || roles == key.roles() && roles != bothRoles {
				continue
			}
			if t.Reach == 0 {
				found = t.walk(found, newKey(key.value(), roles), from, to)
			} else {
				found = t.walkBands(found, rules.Class(key.value()), roles, from, to)
			}
		}
	}
	return found
}

func (t *Table) walkBands(found []Span, class rules.Class, roles rules.Role, from, to int64) []Span {
	for family := range rules.Families {
		if t.families&(1<<family) == 0 {
			continue
		}
		for near := range class.Among(family, t.Reach) {
			found = t.walk(found, newKey(uint32(near), roles), from, to)
		}
	}
	return found
}

func (t *Table) walk(found []Span, key Key, from, to int64) []Span {
	for at := *t.chain(key); at.index != 0 && at.end >= from; {
		e := &t.entries[at.index-1]
		if e.end >= from && e.start <= to && (e.key == key || key.Wild()) {
			found = append(found, Span{e.start, e.end, e.of})
		}
		at = link{e.nextEnd, e.next}
	}
	return found
}

// KeyIndex is an Index by keys. It serves any rule and any view, at a greater cost for each spell.
type KeyIndex struct {
	table Table
	// from and to are the window for which it has every spell, and first is the index in the track from which spans count.
	from, to, first int64
	keys            []Key
	found           []Span
	// met has, for each of the indexed spells, the last probe that met it.
	met    []int
	probes int
}

// Reset empties the index.
func (x *KeyIndex) Reset() { x.from, x.to = column.Dusk, column.Dawn }

func (x *KeyIndex) build(k *Keyer, a *column.View, roles rules.Role, from, to int64) {
	x.table.Reset()
	first, end := a.Between(from, to)
	x.table.Reach, x.from, x.to, x.first = k.Reach(), from, to, a.First+int64(first)
	if end > first {
		x.from, x.to = min(from, a.Starts[first]+1), max(to, a.Starts[end])
	}
	x.met = slices.Grow(x.met[:0], end-first)[:end-first]
	for i := first; i < end; i++ {
		x.keys = k.Append(x.keys[:0], a, i, roles)
		for _, key := range x.keys {
			x.table.Insert(key, Span{a.Starts[i], a.Starts[i+1], int32(i - first)})
		}
	}
}

// Join appends the hits of a window, in any order. All calls between two of Reset must have views of one process and rule as a.
func (x *KeyIndex) Join(hits []Hit, k *Keyer, a, b *column.View, roles [2]rules.Role, w Window) []Hit {
	if w.From-w.Reach < x.from || w.To > x.to {
		x.build(k, a, roles[0], w.From-w.Reach, w.To)
	}
	for j, end := b.Between(w.From-w.Reach, w.To); j < end; j++ {
		from, to := b.Starts[j]-w.Reach, min(b.Starts[j+1]+w.Reach, w.To-1)
		x.keys = k.Append(x.keys[:0], b, j, roles[1])
		x.found = x.found[:0]
		if slices.ContainsFunc(x.keys, Key.Wild) {
			for i, last := a.Between(max(from, w.From-w.Reach), to+1); i < last; i++ {
				x.found = append(x.found, Span{Start: a.Starts[i], Of: int32(a.First + int64(i) - x.first)})
			}
		} else {
			x.found = x.table.Find(x.found, x.keys, from, to)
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
