package wal

import (
	"bytes"
	"path"
	"slices"
	"sync"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Logs that descend from one Fork have their oldest entries in common, even if each was refilled from a peer. So a log ends its
// segments where a relative has ended those with the same entries, and then gives up each file for a link to the relative's.

// Kin is a set of such logs that are open on one volume. The zero value is ready to use.
type Kin struct {
	// merging is held while a file is given up, so that no two are given up for each other, and no log leaves meanwhile.
	merging sync.Mutex
	mu      sync.Mutex
	logs    []*Log
}

func (k *Kin) join(l *Log) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.logs = append(k.logs, l)
}

func (k *Kin) leave(l *Log) {
	k.merging.Lock()
	defer k.merging.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.logs = slices.DeleteFunc(slices.Clone(k.logs), func(other *Log) bool { return other == l })
}

func (k *Kin) members() []*Log {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.logs
}

// place is where a log has an entry: in the segment from first to before next, at an offset. The zero value is nowhere.
type place struct {
	first, next uint64
	offset      uint32
}

// placeOf goes by the entry's index, term and size. That is enough to choose boundaries by.
func (l *Log) placeOf(e Entry) place {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if e.Index < l.segments[0].first || e.Index >= l.tail().next() {
		return place{}
	}
	s := l.segments[l.find(e.Index)]
	offsets := s.offsets[e.Index-s.first:]
	if s.term(e.Index) != e.Term || offsets[1]-offsets[0] != uint32(recordBytes(len(e.Data))) {
		return place{}
	}
	return place{s.first, s.next(), offsets[0]}
}

func (l *Log) placeInKin(e Entry) place {
	for _, relative := range l.opts.Kin.members() {
		if relative == l {
			continue
		}
		if at := relative.placeOf(e); at.next > 0 {
			return at
		}
	}
	return place{}
}

// nextRun returns those of the entries that go in the first one's segment, and whether that is a new one.
func (l *Log) nextRun(entries []Entry) (run []Entry, rolls bool) {
	s, theirs := l.tail(), l.placeInKin(entries[0])
	inStep := theirs.first == s.first && theirs.offset == s.end()
	rolls = s.next() > s.first && (theirs.first == s.next() || int64(s.end()) >= l.opts.SegmentBytes && !inStep)
	switch {
	case theirs.next > 0:
		return entries[:min(uint64(len(entries)), theirs.next-s.next())], rolls
	case !l.hasRelatives():
		return entries, rolls
	case rolls:
		return filling(entries, l.opts.SegmentBytes-segmentHeaderBytes), true
	default:
		return filling(entries, l.opts.SegmentBytes-int64(s.end())), false
	}
}

// filling returns the entries that first reach a size. Relatives that are refilled at once then choose the same boundaries, whatever their batches.
func filling(entries []Entry, size int64) []Entry {
	for i, e := range entries {
		if size -= int64(recordBytes(len(e.Data))); size <= 0 {
			return entries[:i+1]
		}
	}
	return entries
}

func (l *Log) hasRelatives() bool { return len(l.opts.Kin.members()) > 1 }

// mergeWithKin gives up a full segment's file if a relative has its like. A failure costs only room.
func (l *Log) mergeWithKin(s *segment) {
	l.opts.Kin.merging.Lock()
	defer l.opts.Kin.merging.Unlock()
	for _, relative := range l.opts.Kin.members() {
		matches := func() bool { return relative.hasFull(s) }
		if relative == l || !matches() {
			continue
		}
		// A relative that still matches once the link exists will see that link before it cuts the file.
		same := func(theirs vfs.File) bool { return matches() && l.repeats(s, theirs) }
		if merged, _ := vfs.Merge(s.file, relative.path(segmentName, s.first), same); merged {
			return
		}
	}
}

// hasFull reports whether the log has a full segment whose entries have the indexes, terms and sizes of another's.
func (l *Log) hasFull(like *segment) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	s := l.segments[max(l.find(like.first), 0)]
	return s != l.tail() && slices.Equal(s.terms, like.terms) && slices.Equal(s.offsets, like.offsets)
}

// repeats reports whether another file has all of a segment's entries, undamaged and in the same places.
func (l *Log) repeats(s *segment, other vfs.File) bool {
	if priorTerm, err := readSegmentHeader(other, s.first); err != nil || priorTerm != s.terms[0].term {
		return false
	}
	for index := s.first; index < s.next(); {
		entries, err := l.Entries(index, s.next(), bufferBytes)
		offsets := s.offsets[index-s.first:]
		stored := make([]byte, offsets[len(entries)]-offsets[0])
		if err != nil || vfs.ReadFull(other, stored, int64(offsets[0])) != nil {
			return false
		}
		for i, ours := range entries {
			theirs, sound := parseRecord(stored[offsets[i]-offsets[0]:], s.first, ours.Index, offsets[i])
			if !sound || theirs.Term != ours.Term || theirs.Kind != ours.Kind || !bytes.Equal(theirs.Data, ours.Data) {
				return false
			}
		}
		index += uint64(len(entries))
	}
	return true
}

// joinKin first deletes the link that a crash may have left, which would keep a relative's file for ever.
func (l *Log) joinKin() {
	if l.opts.Kin == nil {
		l.opts.Kin = new(Kin)
	} else {
		_ = l.fs.Remove(path.Join(l.dir, vfs.MergingName))
	}
	l.opts.Kin.join(l)
	// The folders may have been copied without their links.
	for _, s := range l.segments[:len(l.segments)-1] {
		l.mergeWithKin(s)
	}
}
