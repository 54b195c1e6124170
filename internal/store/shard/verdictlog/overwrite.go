package verdictlog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// mostSlots bounds the table that a malformed stretch could call for.
const mostSlots = 1 << 28

// Overwrite puts a stretch in the place of the verdicts from its start up to ordinal replaced. The later ones
// then follow it. None of them may be released. It changes nothing if it returns varint.ErrMalformed.
func (l *Log) Overwrite(s Stretch, replaced uint64) error {
	l.Publish()
	c, err := s.read()
	if err != nil || !l.table.resolves(&c) {
		return varint.ErrMalformed
	}
	var own []piece
	collect := func(p *piece, _ []*slot) bool {
		own = append(own, *p)
		return true
	}
	if replaced, err = l.walk(s.After, replaced, collect); err != nil {
		return err
	}
	dropped, ownSlots, sum := len(own), l.table.slots, l.sum
	if _, err := l.walk(replaced, l.head.ordinal, collect); err != nil {
		return err
	}
	if err := l.truncate(s.After); err != nil {
		return err
	}
	for _, p := range own {
		l.table.uncount(&p)
	}
	if c.expired > l.expired {
		// The stretch may have given their slots' numbers to others.
		l.Expire(c.expired)
	}
	l.table.adopt(&c)
	for _, p := range c.pieces {
		l.appendPiece(&p)
	}
	l.Publish()
	l.table.marked = l.head.ordinal
	for _, p := range own[dropped:] {
		l.appendAgain(&p, ownSlots)
	}
	l.Publish()
	l.mu.Lock()
	defer l.mu.Unlock()
	// The sum stays that of what was appended, so that a replica whose judge is wrong is still found out.
	l.sum, l.appendedSum = sum, sum
	return nil
}

// truncate forgets the verdicts after an ordinal. What the spool has of them stays there, unindexed, until it expires.
func (l *Log) truncate(after uint64) error {
	b, _, err := l.blockAfter(after)
	if err != nil || len(b.data) == 0 {
		return err
	}
	open := block{first: b.first, labelled: b.first}
	if after >= b.first {
		kept, err := b.cut(b.first-1, after)
		if err != nil {
			return err
		}
		open.data, open.labels = slices.Concat(kept.base, kept.records), slices.Clone(kept.labels)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if b.first < l.open.first {
		if err := l.index.Truncate(l.spool, b.first); err != nil {
			return err
		}
	}
	l.base, _ = binary.Varint(open.data)
	l.open, l.head, l.summedTo = open, position{after, open.first, len(open.data)}, len(open.data)
	l.tail = append(slices.DeleteFunc(l.tail, func(b block) bool { return b.first >= open.first }), open)
	for number, ordinal := range l.table.lastUsed {
		l.table.lastUsed[number] = min(ordinal, after)
	}
	l.opens++
	l.wakeAll()
	return nil
}

// appendPiece adds records as they are. Their slots must be in the table.
func (l *Log) appendPiece(p *piece) {
	if p.isGroup() {
		l.appendGroupBlock(slices.Concat(p.base, p.records))
		return
	}
	if !bytes.HasPrefix(l.open.data, p.base) {
		l.seal()
		base, _ := binary.Varint(p.base)
		l.setBase(base)
	}
	for _, v := range p.labels {
		v.end += uint32(len(l.open.data))
		l.fresh = append(l.fresh, v)
		l.table.lastUsed[v.slot] = l.head.ordinal + uint64(len(l.fresh))
		l.table.tally(l.table.slots[v.slot].predicate.Rule)[v.kind].Add(1)
	}
	l.open.data = append(l.open.data, p.records...)
	if len(l.open.data) >= blockBytes {
		l.seal()
	}
}

// appendAgain adds verdicts that were cut off, whose slots may since have other numbers.
func (l *Log) appendAgain(p *piece, slots []*slot) {
	if p.isGroup() {
		l.appendPiece(p)
		return
	}
	base, _ := binary.Varint(p.base)
	var v verdict.Verdict
	for in := varint.NewReader(p.records); in.Len() > 0; {
		rec := readRecord(&in)
		_ = rec.decode(&v, slots[rec.slot], base) // Append wrote it.
		l.Append(&v)
	}
}

// resolves labels a stretch's pieces, and reports whether each slot that they use is spelt there or is in the table.
func (t *table) resolves(c *contents) bool {
	numbers := slices.Sorted(slices.Values(c.numbers))
	unknown := func(v label) bool {
		_, isSpelt := slices.BinarySearch(numbers, uint64(v.slot))
		return !isSpelt && (int(v.slot) >= len(t.slots) || t.slots[v.slot] == nil)
	}
	for i, p := range c.pieces {
		if p.isGroup() {
			continue
		}
		labels, err := readLabels(p.records, 0)
		if err != nil || uint64(len(labels)) != p.count || slices.ContainsFunc(labels, unknown) {
			return false
		}
		c.pieces[i].labels = labels
	}
	return len(numbers) == 0 || numbers[len(numbers)-1] < mostSlots
}

// adopt gives a stretch's slots the numbers that they have there.
func (t *table) adopt(c *contents) {
	// Readers keep the old slice.
	t.slots = slices.Clone(t.slots)
	for i, number := range c.numbers {
		for uint64(len(t.slots)) <= number {
			t.slots, t.lastUsed = append(t.slots, nil), append(t.lastUsed, 0)
		}
		if !c.slots[i].equals(t.slots[number]) {
			t.add(int(number), c.slots[i])
		}
	}
	t.findFree()
}

// uncount stops at zero, since the counts may have been reset.
func (t *table) uncount(p *piece) {
	lower := func(rule string, k kind) {
		n := &t.tally(rule)[k]
		n.Store(max(n.Load(), 1) - 1)
	}
	if p.isGroup() {
		_, rule := groupHead(p.records)
		lower(rule, clearKind)
	}
	for _, v := range p.labels {
		lower(t.slots[v.slot].predicate.Rule, v.kind)
	}
}
