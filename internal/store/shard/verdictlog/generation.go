package verdictlog

import (
	"errors"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Pairs, names and incarnations come and go, and each needs a slot while any of its verdicts is kept. So that memory
// follows only those in use, a table with many idle slots is sealed: it goes to the spool, and an empty one follows.
// The verdicts that share a table are a generation. It is known by the ordinal after which it begins, and has whole blocks.

// mostIdleBytes is about 50,000 pairs.
const mostIdleBytes = 16 << 20

// Age seals the table if many of its slots have had no verdict since the last call, and reports whether it did.
// Calls must be further apart than a running predicate's verdicts, since each of those then needs a slot again.
func (l *Log) Age() (sealed bool) {
	l.Publish()
	l.pages.age()
	t := &l.table
	idle := t.bytesUsedIn(0, t.aged)
	// Compared with the rest, so that to spell those again costs no more than the idle ones did.
	if sealed = idle > l.mostIdle && 2*idle > t.bytesUsedIn(t.aged+1, l.head.ordinal); sealed {
		l.sealTable()
	}
	t.aged = l.head.ordinal
	return sealed
}

// bytesUsedIn sizes the slots whose newest verdict is from one ordinal up to another.
func (t *table) bytesUsedIn(first, last uint64) (bytes int) {
	for number, ordinal := range t.lastUsed {
		if s := t.slots[number]; s != nil && first <= ordinal && ordinal <= last {
			bytes += s.bytes()
		}
	}
	return bytes
}

// sealTable begins a generation. The old table follows its blocks in the spool, and so expires no sooner.
func (l *Log) sealTable() {
	l.seal()
	t := &l.table
	ref := writeSealed(l.spool, t, l.head.ordinal)
	for number, s := range t.slots {
		if s != nil {
			rule := countedAs(s.predicate.Rule)
			t.sealedRules[rule] = max(t.sealedRules[rule], t.lastUsed[number])
		}
	}
	t.restart(nil, nil)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sealed.Add(l.spool, l.generation, ref)
	l.generation, l.slots = l.head.ordinal, t.slots
}

// reopened is a sealed table that has been read back whole.
type reopened struct {
	generation uint64
	slots      []*slot
	lastUsed   []uint64
	// expired says that it is no longer in the spool, and neither is any older one.
	expired bool
}

// prepareFor returns the slots that a stretch of some generation, which follows an ordinal, need not spell.
// If the log has begun later generations, it also returns the table to go back to. It changes nothing.
func (l *Log) prepareFor(generation, after uint64) (known []*slot, back *reopened, err error) {
	newest, known := l.generation, l.table.slots
	if newest > generation {
		if back, err = l.readBack(generation, after); err != nil {
			return nil, nil, err
		}
		newest, known = back.generation, back.slots
	}
	switch generation {
	case newest:
		return known, back, nil
	case after:
		return nil, back, nil
	}
	return nil, nil, varint.ErrMalformed
}

func (l *Log) readBack(generation, after uint64) (*reopened, error) {
	sealed, err := readSealed(l.sealed.Locate(l.spool, generation), l.pages)
	switch {
	case errors.Is(err, ErrExpired) && l.expired == after:
		return &reopened{generation: generation, expired: true}, nil
	case errors.Is(err, ErrExpired), err == nil && sealed.last < after:
		return nil, varint.ErrMalformed
	case err != nil:
		return nil, err
	}
	back := &reopened{generation: sealed.generation}
	for i := range sealed.pages {
		p, err := sealed.readPage(i)
		if err != nil {
			return nil, err
		}
		back.slots, back.lastUsed = append(back.slots, p.slots...), append(back.lastUsed, p.lastUsed...)
	}
	return back, nil
}

// reopen makes a sealed table the open one. The later generations must have been truncated.
func (l *Log) reopen(back *reopened) (err error) {
	for number, s := range back.slots {
		if back.lastUsed[number] = min(back.lastUsed[number], l.head.ordinal); s != nil {
			s.since.Store(l.head.ordinal)
		}
	}
	l.table.restart(back.slots, back.lastUsed)
	l.mu.Lock()
	defer l.mu.Unlock()
	if back.expired {
		l.sealed = spool.Index{}
	} else {
		err = l.sealed.Truncate(l.spool, back.generation)
	}
	l.generation, l.slots = back.generation, l.table.slots
	l.opens++
	l.wakeAll()
	return err
}

func (l *Log) appendGenerations(b []byte) []byte {
	t := &l.table
	b = varint.AppendUints(l.sealed.Append(b), l.generation, t.aged, uint64(len(t.sealedRules)))
	for _, rule := range slices.Sorted(maps.Keys(t.sealedRules)) {
		b = varint.AppendUints(varint.AppendBytes(b, rule), t.sealedRules[rule])
	}
	return b
}

func (l *Log) readGenerations(r *varint.Reader) {
	t := &l.table
	l.sealed, l.generation, t.aged, t.sealedRules = spool.ReadIndex(r), r.Uint(), r.Uint(), map[string]uint64{}
	for range r.Count() {
		rule := r.Text()
		t.sealedRules[rule] = r.Uint()
	}
}
