package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// find returns the position of the last segment that starts at or before index, or -1.
func (l *Log) find(index uint64) int {
	return sort.Search(len(l.segments), func(i int) bool { return l.segments[i].first > index }) - 1
}

// Bounds returns the first and last index. An empty log has last == first-1.
func (l *Log) Bounds() (first, last uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.segments[0].first, l.tail().next() - 1
}

// Term returns the term of an entry, or of the one just before the first.
func (l *Log) Term(index uint64) (term uint64, ok bool) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if index+1 < l.segments[0].first || index >= l.tail().next() {
		return 0, false
	}
	return l.segments[max(l.find(index), 0)].term(index), true
}

// BytesFrom returns the size on disk of the entries from index on.
func (l *Log) BytesFrom(index uint64) int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	index = min(max(index, l.segments[0].first), l.tail().next())
	s := l.segments[l.find(index)]
	return l.tail().base + int64(l.tail().end()) - s.base - int64(s.offsets[index-s.first])
}

// Damage returns the earliest damage that opening or any read has found, or nil.
func (l *Log) Damage() *DamageError {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.damage
}

// span is a run of records in one segment, and the same entries if the cache has them.
type span struct {
	cached   []Entry
	segment  *segment
	file     vfs.File
	from, to uint32
}

// locate finds entries from lo, before hi: at least one, and at most about limit bytes.
func (l *Log) locate(lo, hi uint64, limit int) (span, error) {
	if lo < l.segments[0].first || lo >= l.tail().next() {
		return span{}, fmt.Errorf("entry %d: %w", lo, ErrDropped)
	}
	s := l.segments[l.find(lo)]
	offsets := s.offsets[lo-s.first : min(hi, s.next())-s.first+1]
	n := max(1, sort.Search(len(offsets)-1, func(i int) bool { return int(offsets[i+1]-offsets[0]) > limit }))
	at := span{segment: s, file: s.file, from: offsets[0], to: offsets[n]}
	if len(l.cache) > 0 && lo >= l.cache[0].Index {
		at.cached = l.cache[lo-l.cache[0].Index:][:n]
	}
	return at, nil
}

// Entries returns entries from lo and before hi: at least one, and no more than
// fit in limit bytes or in one segment. Their data must not be changed.
func (l *Log) Entries(lo, hi uint64, limit int) ([]Entry, error) {
	l.mu.RLock()
	at, err := l.locate(lo, hi, limit)
	entries := slices.Clone(at.cached)
	l.mu.RUnlock()
	if err != nil || at.cached != nil {
		return entries, err
	}
	return l.readSpan(at, lo)
}

// readSpan reads entries from the disk, of which lo is the first.
func (l *Log) readSpan(at span, lo uint64) (entries []Entry, _ error) {
	b := make([]byte, at.to-at.from)
	// A read fills what lies before any damage, so the checksums tell which entry that is in.
	if err := vfs.ReadFull(at.file, b, int64(at.from)); err != nil && !errors.Is(err, vfs.ErrDamaged) {
		return nil, l.readFailed(lo, err)
	}
	for off := at.from; off < at.to; lo++ {
		e, ok := parseRecord(b[off-at.from:], at.segment.first, lo, off)
		if !ok {
			return nil, l.readFailed(lo, vfs.ErrDamaged)
		}
		entries = append(entries, e)
		off += uint32(recordBytes(len(e.Data)))
	}
	return entries, nil
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// ReadAt fills p from byte off of an entry's data. It reads only the blocks that hold those, and checks them.
func (l *Log) ReadAt(p []byte, index uint64, off int) error {
	var data []byte
	var term uint64
	l.mu.RLock()
	at, err := l.locate(index, index+1, 0)
	if at.cached != nil {
		data = at.cached[0].Data
	} else if err == nil {
		term = at.segment.term(index)
	}
	l.mu.RUnlock()
	if err != nil || len(p) == 0 {
		return err
	}
	n := 0
	switch {
	case off < 0:
	case at.cached != nil:
		n = copy(p, data[min(off, len(data)):])
	case len(p) <= smallRead:
		n, err = l.blocks.fill(p, at, index, term, off)
	default:
		buffer := scratch.Get().(*[]byte)
		defer scratch.Put(buffer)
		data, err = at.readBlocks(buffer, index, off/blockBytes, (off+len(p)-1)/blockBytes)
		n = copy(p, data[min(off%blockBytes, len(data)):])
	}
	if err != nil {
		return l.readFailed(index, err)
	}
	if n < len(p) {
		return fmt.Errorf("the %d bytes asked for lie outside entry %d", len(p), index)
	}
	return nil
}

// readBlocks returns the data of those of blocks first to last that the record has.
func (at span) readBlocks(buffer *[]byte, index uint64, first, last int) ([]byte, error) {
	body := int64(at.from) + headerBytes
	from := body + int64(first)*storedBlock
	size := int(max(0, min(body+int64(last+1)*storedBlock, int64(at.to))-from))
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	if err := vfs.ReadFull(at.file, *buffer, from); err != nil {
		return nil, err
	}
	data, ok := unblock(*buffer, index, uint64(first))
	if !ok {
		return nil, vfs.ErrDamaged
	}
	return data, nil
}

// readFailed explains a failed read, and records it if it shows damage.
func (l *Log) readFailed(index uint64, err error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index < l.segments[0].first || index >= l.tail().next() || errors.Is(err, fs.ErrClosed) {
		return fmt.Errorf("entry %d: %w", index, ErrDropped)
	}
	if !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	if l.damage == nil || index < l.damage.Index {
		l.damage = &DamageError{index}
	}
	return &DamageError{index}
}
