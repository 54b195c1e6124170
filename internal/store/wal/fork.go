package wal

import (
	"errors"
	"io/fs"
	"path"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Exists reports whether dir holds a log, and not nothing or what a failed Fork has left.
func Exists(fsys vfs.FS, dir string) (bool, error) {
	f, err := fsys.Open(path.Join(dir, metaName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, f.Close()
}

// Fork makes a second log in an empty folder, with the entries from oldest to last and the
// given state. The two share their full segments. A reader may call it, if none of those
// entries is dropped or replaced meanwhile.
func (l *Log) Fork(dir string, oldest, last uint64, state []byte) error {
	firsts, sizes, err := l.extents(oldest, last)
	if err != nil {
		return err
	}
	to, tail := folder{l.fs, dir}, len(firsts)-1
	for i, first := range firsts[:tail] {
		if err := vfs.Share(l.fs, l.path(segmentName, first), to.path(segmentName, first), sizes[i]); err != nil {
			return err
		}
		// An index that is missing or cut short is rebuilt.
		if index, err := vfs.ReadFile(l.fs, l.path(indexName, first)); err == nil {
			_ = vfs.Share(l.fs, l.path(indexName, first), to.path(indexName, first), int64(len(index)))
		}
	}
	if err := vfs.Copy(l.fs, l.path(segmentName, firsts[tail]), to.path(segmentName, firsts[tail]), sizes[tail]); err != nil {
		return err
	}
	if err := l.fs.SyncDir(dir); err != nil {
		return err
	}
	return to.createMeta(firsts[0], state)
}

// extents lists the segments that hold the entries, and how much of each file those reach to.
func (l *Log) extents(oldest, last uint64) (firsts []uint64, sizes []int64, _ error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	from := l.find(min(max(oldest, 1), last))
	if from < 0 || last >= l.tail().next() {
		return nil, nil, ErrDropped
	}
	for _, s := range l.segments[from : l.find(last)+1] {
		firsts, sizes = append(firsts, s.first), append(sizes, int64(s.offsets[min(last+1, s.next())-s.first]))
	}
	return firsts, sizes, nil
}

// createMeta makes the meta file appear whole.
func (d folder) createMeta(keep uint64, state []byte) error {
	name := path.Join(d.dir, metaName)
	f, err := d.fs.Create(name + ".tmp")
	if err != nil {
		return err
	}
	m := meta{file: f}
	if err := errors.Join(f.Allocate(2*slotBytes), m.save(keep, state), f.Close()); err != nil {
		return err
	}
	if err := d.fs.Rename(name+".tmp", name); err != nil {
		return err
	}
	return d.fs.SyncDir(d.dir)
}
