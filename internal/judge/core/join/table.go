package join

import (
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/prefetch"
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
	searches        []search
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

const leastBuckets, mostBuckets = 1 << 8, 1 << 22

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

// Insert adds a span under each of some keys. Where a key's newest is of the same thing and touches it, the two become one.
func (t *Table) Insert(keys []Key, s Span) {
	for _, key := range keys {
		t.insert(key, s)
	}
}

func (t *Table) insert(key Key, s Span) {
	if len(t.entries) > 0 {
		if head := t.chain(key); head.index != 0 && head.end >= s.Start && t.entries[head.index-1].extend(key, s) {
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

// DropOf removes the spans of some things. The table's spans must all end after math.MinInt64.
func (t *Table) DropOf(gone func(of int32) bool) {
	for i := range t.entries {
		if e := &t.entries[i]; gone(e.of) {
			e.end = math.MinInt64
		}
	}
	t.Drop(math.MinInt64 + 1)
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

// Seek begins a search for the spans that begin at or before one label, end at or after another, and whose keys are Wild or
// meet one of some keys. None of those may be Wild. tag is the caller's number for the search.
func (t *Table) Seek(keys []Key, from, to int64, tag int32) {
	if len(t.entries) == 0 {
		return
	}
	t.seek(search{from: from, to: to, tag: tag, key: newKey(uint32(rules.Wild), 0)})
	for _, key := range keys {
		t.SeekKey(key, from, to, tag)
	}
}

// SeekKey is Seek for one key, and leaves out the spans that are Wild.
func (t *Table) SeekKey(key Key, from, to int64, tag int32) {
	for roles := rules.RoleA; roles <= bothRoles; roles++ {
		if t.roles&(1<<roles) == 0 || roles == key.roles() && roles != bothRoles {
			continue
		}
		s := search{from: from, to: to, tag: tag, key: newKey(key.value(), roles)}
		if t.Reach == 0 {
			t.seek(s)
		} else {
			t.seekBands(s)
		}
	}
}

// search is one that has come to an entry of one key's chain.
type search struct {
	from, to int64
	tag, at  int32
	key      Key
}

func (t *Table) seekBands(s search) {
	class, roles := rules.Class(s.key.value()), s.key.roles()
	for family := range rules.Families {
		if t.families&(1<<family) == 0 {
			continue
		}
		for near := range class.Among(family, t.Reach) {
			s.key = newKey(uint32(near), roles)
			t.seek(s)
		}
	}
}

func (t *Table) seek(s search) {
	if head := t.chain(s.key); head.index != 0 && head.end >= s.from {
		s.at = head.index
		t.searches = append(t.searches, s)
	}
}

// Match is a span that a search has found.
type Match struct {
	Span
	Tag int32
	Key Key
}

// Finish appends what the searches since its last call find, in any order. A span is there for each key that it meets.
// Nothing may be inserted between a Seek and this.
func (t *Table) Finish(found []Match) []Match {
	// The entries of a chain lie far apart, so all the searches take each step together, and wait for memory at once.
	for searches := t.searches; len(searches) > 0; {
		for i := range searches {
			prefetch.Object(&t.entries[searches[i].at-1])
		}
		left := searches[:0]
		for _, s := range searches {
			e := &t.entries[s.at-1]
			if e.end >= s.from && e.start <= s.to && (e.key == s.key || s.key.Wild()) {
				found = append(found, Match{Span{e.start, e.end, e.of}, s.tag, e.key})
			}
			if e.next != 0 && e.nextEnd >= s.from {
				s.at = e.next
				left = append(left, s)
			}
		}
		searches = left
	}
	t.searches = t.searches[:0]
	return found
}
