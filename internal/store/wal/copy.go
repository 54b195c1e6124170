package wal

import (
	"errors"
	"fmt"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Extent is the start of a segment's file.
type Extent struct {
	Name string
	Size int64
}

// Extents lists what a copy of the entries from oldest to last consists of.
func (l *Log) Extents(oldest, last uint64) (extents []Extent, _ error) {
	firsts, sizes, err := l.extents(oldest, last)
	for i, first := range firsts {
		extents = append(extents, Extent{fmt.Sprintf(segmentName, first), sizes[i]})
	}
	return extents, err
}

// CheckCopy checks every record of copied Extents, and that they run from oldest to last. It
// writes the indexes of the full segments, without which each start would scan them.
func CheckCopy(fsys vfs.FS, dir string, oldest, last uint64) error {
	d := folder{fsys, dir}
	firsts, err := d.list()
	if err != nil {
		return err
	}
	next := min(max(oldest, 1), last)
	for i, first := range firsts {
		if first > next || i > 0 && first != next {
			return &DamageError{next}
		}
		if next, err = d.checkSegment(first, i < len(firsts)-1); err != nil {
			return err
		}
	}
	if next != last+1 {
		return &DamageError{next}
	}
	return fsys.SyncDir(dir)
}

// checkSegment returns the index after the segment's sound records.
func (d folder) checkSegment(first uint64, full bool) (next uint64, _ error) {
	s, err := d.open(first)
	if err != nil {
		return 0, err
	}
	bad, _, err := s.scan()
	if len(bad) > 0 {
		s.cut(bad[0])
	}
	if err == nil && full {
		err = d.writeIndex(s)
	}
	return s.next(), errors.Join(err, s.file.Close())
}

// AdoptCopy makes a log of copied Extents, with the given state.
func AdoptCopy(fsys vfs.FS, dir string, state []byte) error {
	d := folder{fsys, dir}
	firsts, err := d.list()
	if err != nil {
		return err
	}
	if len(firsts) == 0 {
		return fmt.Errorf("%s has no segment: %w", dir, vfs.ErrDamaged)
	}
	return d.createMeta(firsts[0], state)
}
