package verdictlog

import (
	"bytes"
	"cmp"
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
	c, err := s.read()
	if err != nil {
		return varint.ErrMalformed
	}
	return l.overwrite(s.After, &c, replaced)
}

// MakeWayFor is Overwrite with none of the stretch's verdicts, which Append is to add. The stretch may be Summed.
func (l *Log) MakeWayFor(s Stretch, replaced uint64) error {
	_, generation := readForm(new(varint.NewReader(s.Data)))
	if generation > s.After {
		return varint.ErrMalformed
	}
	return l.overwrite(s.After, &contents{generation: generation}, replaced)
}

// ownPiece is one that is cut off the log, with a slot for each of its labels.
type ownPiece struct {
	piece
	slots []*slot
}

// collect appends the pieces after one ordinal and up to another, and returns the ordinal at which they end.
func (l *Log) collect(own []ownPiece, after, upTo uint64) (_ []ownPiece, last uint64, unread error) {
	last, err := l.walk(after, upTo, func(p *piece, all *slotView) bool {
		slots := make([]*slot, len(p.labels))
		for i, v := range p.labels {
			if slots[i] = all.at(uint64(v.slot)); slots[i] == nil {
				unread = all.failure()
				return false
			}
		}
		own = append(own, ownPiece{*p, slots})
		return true
	})
	return own, last, cmp.Or(err, unread)
}

func (l *Log) overwrite(after uint64, c *contents, replaced uint64) error {
	l.Publish()
	known, back, err := l.prepareFor(c.generation, after)
	if err != nil {
		return err
	}
	if !c.resolves(known) {
		return varint.ErrMalformed
	}
	own, replaced, err := l.collect(nil, after, replaced)
	if err != nil {
		return err
	}
	dropped, sum := len(own), l.sum
	if own, _, err = l.collect(own, replaced, l.head.ordinal); err != nil {
		return err
	}
	if err = l.truncate(after); err == nil && back != nil {
		err = l.reopen(back)
	}
	if err != nil {
		return err
	}
	if l.generation != c.generation {
		l.sealTable()
	}
	for _, p := range own {
		l.table.uncount(&p)
	}
	if c.expired > l.expired {
		// The stretch may have given their slots' numbers to others.
		l.Expire(c.expired)
	}
	l.table.adopt(c)
	for _, p := range c.pieces {
		l.appendPiece(&p)
	}
	l.Publish()
	l.table.marked = l.head.ordinal
	for _, p := range own[dropped:] {
		l.appendAgain(&p)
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
	l.table.aged = min(l.table.aged, after)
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
		l.table.tally(l.table.slots[v.slot].predicate.Rule).of[v.kind].Add(1)
	}
	l.open.data = append(l.open.data, p.records...)
	if len(l.open.data) >= blockBytes {
		l.seal()
	}
}

// appendAgain adds verdicts that were cut off, whose slots may since have other numbers.
func (l *Log) appendAgain(p *ownPiece) {
	if p.isGroup() {
		l.appendPiece(&p.piece)
		return
	}
	base, _ := binary.Varint(p.base)
	var v verdict.Verdict
	in := varint.NewReader(p.records)
	for _, s := range p.slots {
		var rec record
		rec.read(&in)
		_ = rec.decode(&v, s, base) // Append wrote it.
		l.Append(&v)
	}
}

// resolves labels a stretch's pieces, and reports whether each slot that they use is spelt there or is known.
func (c *contents) resolves(known []*slot) bool {
	numbers := slices.Sorted(slices.Values(c.numbers))
	unknown := func(v label) bool {
		_, isSpelt := slices.BinarySearch(numbers, uint64(v.slot))
		return !isSpelt && (int(v.slot) >= len(known) || known[v.slot] == nil)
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
func (t *table) uncount(p *ownPiece) {
	lower := func(rule string, k kind) {
		n := &t.tally(rule).of[k]
		n.Store(max(n.Load(), 1) - 1)
	}
	if p.isGroup() {
		_, rule := groupHead(p.records)
		lower(rule, clearKind)
	}
	for i, v := range p.labels {
		lower(p.slots[i].predicate.Rule, v.kind)
	}
}
