package spool

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Merge gives up each full file for a link to a relative's that has the same addresses and bytes.
// Of any two spools, it must always be called on the same one, and on only one of a folder at a time.
func (s *Spool) Merge(relative *Spool) {
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()
	for i := 1; i < len(segments); i++ {
		s.mergeFile(segments[i-1].file, segments[i-1].start, segments[i].start, relative)
	}
}

// mergeFile compares without the locks, so that no writer waits for that. It replaces under both,
// since a file may be deleted or replaced once its spool has let it go.
func (s *Spool) mergeFile(file vfs.File, start, end uint64, relative *Spool) {
	lock := func() { s.mu.Lock(); relative.mu.Lock() }
	unlock := func() { relative.mu.Unlock(); s.mu.Unlock() }
	// The parity tells most files apart unread. The sum does not, as each record's own checksum cancels its bytes.
	alike := func() *segment {
		ours, theirs := s.full(start, end), relative.full(start, end)
		if ours == nil || theirs == nil || ours.distinct || relative.err != nil || !bytes.Equal(ours.parity, theirs.parity) {
			return nil
		}
		return ours
	}
	lock()
	defer unlock()
	if alike() == nil {
		return
	}
	// A failure costs only room.
	_, _ = vfs.Merge(file, path.Join(relative.store.Dir, s.name(start)), func(twin vfs.File) bool {
		unlock()
		same := vfs.SameBytes(file, twin, int64(end-start))
		lock()
		ours := alike()
		if ours != nil {
			ours.distinct = !same
		}
		return same && ours != nil
	})
}

// full returns the file between two addresses, or nil. It waits for a checkpoint
// with the next file, since a restart from an earlier one may append to this one.
func (s *Spool) full(start, end uint64) *segment {
	i := slices.IndexFunc(s.segments, func(next segment) bool { return next.start == end && next.listed })
	if i < 1 || s.segments[i-1].start != start {
		return nil
	}
	return &s.segments[i-1]
}

// IsFull reports whether a file has a successor among a checkpoint's, and so is never appended to.
func IsFull(name string, among []string) bool {
	prefix := name[:strings.LastIndexByte(name, '-')+1]
	return prefix != "" && slices.ContainsFunc(among, func(other string) bool { return strings.HasPrefix(other, prefix) && other > name })
}
