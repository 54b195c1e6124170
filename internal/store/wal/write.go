package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	// A segment is preallocated this much at a time, so that a sync seldom has
	// to record a new size and an idle log stays small.
	allocateBytes = 8 << 20
	// The first write to a preallocated block must also sync a change to the file's
	// extents. So small writes go to blocks that were zeroed this much at a time. Among
	// large writes, that would double the bytes to spare few syncs.
	zeroBytes = 512 << 10
	// A large batch is written in pieces of about this size.
	bufferBytes = 1 << 20
	// The cache may grow to awaitedShare times its size for entries that are yet to be read.
	awaitedShare = 4
)

// Append durably adds consecutive entries with one sync a segment, replacing any from
// the first one's index on. It keeps their data, which must not change.
func (l *Log) Append(entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	from := entries[0].Index
	if from < l.segments[0].first || from > l.tail().next() {
		return fmt.Errorf("entry %d does not join the log [%d, %d)", from, l.segments[0].first, l.tail().next())
	}
	if err := l.truncate(from); err != nil {
		return err
	}
	for len(entries) > 0 {
		run, rolls := l.nextRun(entries)
		if err := l.appendRun(run, rolls); err != nil {
			return err
		}
		entries = entries[len(run):]
	}
	return nil
}

func (l *Log) appendRun(entries []Entry, rolls bool) error {
	l.untidy = true
	if rolls {
		if err := l.roll(); err != nil {
			return err
		}
	}
	if err := l.write(entries); err != nil {
		return err
	}
	l.untidy = false
	l.publish(entries)
	return l.relinkIfGone(l.tail().file)
}

func (l *Log) write(entries []Entry) error {
	s := l.tail()
	off := s.end()
	for len(entries) > 0 {
		b := l.buffer[:0]
		for ; len(entries) > 0 && len(b) < bufferBytes; entries = entries[1:] {
			b = appendRecord(b, entries[0], s.first, off+uint32(len(b)), s.end())
		}
		if cap(b) <= 2*bufferBytes {
			l.buffer = b
		}
		if err := l.reserve(int64(off) + int64(len(b))); err != nil {
			return err
		}
		if _, err := s.file.WriteAt(b, int64(off)); err != nil {
			return err
		}
		off += uint32(len(b))
	}
	l.usualWrite += (min(int64(off-s.end()), zeroBytes) - l.usualWrite) / 16
	if l.usualWrite < zeroBytes/12 && off-s.end() < zeroBytes/8 {
		s.zeroAhead(int64(off))
	}
	return s.file.Sync()
}

var zeros [zeroBytes]byte

// zeroAhead writes zeros after the records, which end at end, unless some are there.
func (s *segment) zeroAhead(end int64) {
	if end > s.zeroed {
		s.zeroed = min(end+zeroBytes, s.allocated)
		_, _ = s.file.WriteAt(zeros[:s.zeroed-end], end) // It only saves time.
	}
}

// reserve preallocates beyond size. On a nearly full disk the write may fit without.
func (l *Log) reserve(size int64) error {
	s := l.tail()
	if size <= s.allocated {
		return nil
	}
	s.allocated = max(size, min(size+allocateBytes, l.opts.SegmentBytes))
	if err := s.file.Allocate(s.allocated); !vfs.IsFull(err) {
		return err
	}
	return nil
}

func (l *Log) publish(entries []Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.tail().add(e.Term, len(e.Data))
		l.cacheBytes += cachedBytes(e)
	}
	l.cache = append(l.cache, entries...)
	for l.cacheBytes > l.opts.CacheBytes && (l.awaited == 0 || l.cache[0].Index < l.awaited || l.cacheBytes > awaitedShare*l.opts.CacheBytes) {
		l.cacheBytes -= cachedBytes(l.cache[0])
		l.cache[0] = Entry{}
		l.cache = l.cache[1:]
	}
}

// WillRead says that the entries from an index on are yet to be read, or with 0 that none is.
// A reader that falls behind would be slower still without the cache.
func (l *Log) WillRead(index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaited = index
}

func cachedBytes(e Entry) int { return len(e.Data) + 256 }

func (l *Log) roll() error {
	full := l.tail()
	if err := l.relinkIfGone(full.file); err != nil {
		return err
	}
	if err := l.writeIndex(full); err != nil {
		return err
	}
	s, err := l.create(full.next(), full.term(full.next()-1))
	if err == nil {
		l.push(s)
		l.mergeWithKin(full)
	}
	return err
}

// truncate durably removes the entries from index on, and whatever a failed or
// torn write has left.
func (l *Log) truncate(index uint64) error {
	if index < l.tail().next() {
		l.mu.Lock()
		n := l.find(index) + 1
		gone := slices.Clone(l.segments[n:])
		l.segments = l.segments[:n]
		l.tail().cut(index)
		l.cache, l.cacheBytes, l.untidy = nil, 0, true
		l.mu.Unlock()
		if err := closeSegments(gone); err != nil {
			return err
		}
	}
	if !l.untidy {
		return nil
	}
	err := l.tidy()
	l.untidy = err != nil
	return err
}

func (l *Log) tidy() error {
	s := l.tail()
	if err := l.removeOutside(l.segments[0].first, s.first); err != nil {
		return err
	}
	if err := l.removeIndex(s.first); err != nil {
		return err
	}
	s.allocated, s.zeroed = 0, 0
	if err := s.file.Truncate(int64(s.end())); err != nil {
		return err
	}
	return s.file.Sync()
}

// removeOutside deletes the segments that start before lo or after hi, newest
// first, so that a crash leaves no hole in those that count.
func (l *Log) removeOutside(lo, hi uint64) error {
	firsts, err := l.list()
	for _, first := range slices.Backward(firsts) {
		if err == nil && (first < lo || first > hi) {
			err = l.remove(first)
		}
	}
	return err
}

// CanDrop reports whether Drop(index) would free anything.
func (l *Log) CanDrop(index uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.find(index) > 0
}

// Drop forgets the segments that hold only entries before index, and returns
// their files, even with an error, for the caller to free.
func (l *Log) Drop(index uint64) (trash vfs.Trash, err error) {
	n := max(l.find(index), 0)
	if err := l.meta.save(l.segments[n].first, l.meta.state); err != nil {
		return nil, err
	}
	l.mu.Lock()
	gone := l.segments[:n]
	l.segments = slices.Clone(l.segments[n:])
	l.mu.Unlock()
	for _, s := range gone {
		trash = append(append(trash, s.file), s.unlinked...)
		err = errors.Join(err, vfs.RemoveIfExists(l.fs, l.path(indexName, s.first)), vfs.RemoveIfExists(l.fs, l.path(segmentName, s.first)))
	}
	l.untidy = l.untidy || err != nil
	return trash, err
}

// Reset empties the log, so that it continues after the given entry.
func (l *Log) Reset(index, term uint64) error {
	l.untidy = true
	// An earlier try may have got this far, and deleted old segments since. The new one must then stay.
	if l.startsAfter(index, term) {
		return l.truncate(index + 1)
	}
	// If the log moves forward, the old segments count until the new one exists.
	if len(l.segments) > 0 {
		if err := errors.Join(l.removeOutside(l.segments[0].first, index), l.fs.SyncDir(l.dir)); err != nil {
			return err
		}
		if err := l.meta.save(index+1, l.meta.state); err != nil {
			return err
		}
	}
	s, err := l.create(index+1, term)
	if err != nil {
		return err
	}
	l.mu.Lock()
	gone := l.segments
	l.segments, l.cache, l.cacheBytes, l.damage, l.cutShort = []*segment{s}, nil, 0, nil, false
	l.mu.Unlock()
	return errors.Join(closeSegments(gone), l.truncate(index+1))
}

func (l *Log) startsAfter(index, term uint64) bool {
	return len(l.segments) > 0 && l.Damage() == nil && l.segments[0].first == index+1 && l.segments[0].term(index) == term
}

// Repair cuts off the damaged entry and all after it, for a peer to refill.
func (l *Log) Repair() error {
	damage := l.Damage()
	if damage == nil {
		return nil
	}
	if damage.Index == 0 {
		return l.Reset(0, 0)
	}
	if damage.Index >= l.segments[0].first {
		if err := l.truncate(damage.Index); err != nil {
			return err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cutShort = false; l.damage.Index >= damage.Index {
		l.damage = nil
	}
	return nil
}
