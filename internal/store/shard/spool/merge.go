package spool

import (
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Merge gives up each full file for a link to a relative's that has the same addresses and checksums.
// Of any two spools, it must always be called on the same one.
func (s *Spool) Merge(relative *Spool) {
	for i, more := 0, true; more; i++ {
		more = s.mergeFile(i, relative)
	}
}

// mergeFile holds both locks, since a file may be deleted or replaced once its spool has let it go.
func (s *Spool) mergeFile(i int, relative *Spool) (exists bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	relative.mu.Lock()
	defer relative.mu.Unlock()
	if !s.isFull(i) {
		return false
	}
	ours := s.segments[i]
	j := slices.IndexFunc(relative.segments, func(theirs segment) bool {
		return theirs.start == ours.start && theirs.sum == ours.sum
	})
	if j >= 0 && relative.isFull(j) && relative.segments[j+1].start == s.segments[i+1].start {
		twin := path.Join(relative.store.Dir, s.name(ours.start))
		_, _ = vfs.Merge(ours.file, twin, func(vfs.File) bool { return relative.err == nil }) // A failure costs only room.
	}
	return true
}

// isFull waits for a checkpoint with the next file, since a restart from an earlier one may append to this one.
func (s *Spool) isFull(i int) bool { return i+1 < len(s.segments) && s.segments[i+1].listed }
