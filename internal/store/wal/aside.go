package wal

import (
	"errors"
	"slices"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// SetAside gives another folder the segment files that hold the entries from index on, damaged or not, so
// that they outlast a cut. A file that is there already is from an earlier try, and so no shorter.
func (l *Log) SetAside(dir string, index uint64) error { return l.setAside(dir, index) }

// SetAside is Log.SetAside for all of a log, which need not be open.
func SetAside(fsys vfs.FS, log, dir string) error { return folder{fsys, log}.setAside(dir, 0) }

func (d folder) setAside(dir string, index uint64) error {
	if err := d.fs.MkdirAll(dir); err != nil {
		return err
	}
	to := folder{d.fs, dir}
	kept, err := to.list()
	if err != nil {
		return err
	}
	firsts, err := d.list()
	for i, first := range firsts {
		if err == nil && !slices.Contains(kept, first) && (i == len(firsts)-1 || firsts[i+1] > index) {
			err = d.shareWhole(d.path(segmentName, first), to.path(segmentName, first))
		}
	}
	return errors.Join(err, d.fs.SyncDir(dir))
}

// shareWhole is vfs.Share for all of a file, which appears whole or not at all.
func (d folder) shareWhole(from, to string) error {
	f, err := d.fs.Open(from)
	if err != nil {
		return err
	}
	size, err := f.Size()
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	if err := vfs.Share(d.fs, from, to+".tmp", size); err != nil {
		return err
	}
	return d.fs.Rename(to+".tmp", to)
}
