package wal

import (
	"errors"
	"path"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// ErrUnlinked says that Relink has work to do.
var ErrUnlinked = errors.New("a file of the log has been deleted")

// Relink writes again the files that have been deleted or replaced while they were open.
func (l *Log) Relink() error {
	for _, s := range l.segments {
		if !vfs.Unlinked(s.file) {
			continue
		}
		f, err := l.rewrite(s.file, l.path(segmentName, s.first), int64(s.end()))
		if err != nil {
			return err
		}
		l.mu.Lock()
		s.file, s.unlinked = f, append(s.unlinked, s.file)
		l.mu.Unlock()
		s.allocated, s.zeroed = 0, 0
	}
	if !vfs.Unlinked(l.meta.file) {
		return nil
	}
	f, err := l.rewrite(l.meta.file, path.Join(l.dir, metaName), 2*slotBytes)
	if err != nil {
		return err
	}
	l.meta.file, f = f, l.meta.file
	return f.Close()
}

// relinkIfGone follows a sync, which makes nothing durable in a file that has no name.
func (l *Log) relinkIfGone(f vfs.File) error {
	if vfs.Unlinked(f) {
		return l.Relink()
	}
	return nil
}

func (l *Log) rewrite(open vfs.File, name string, size int64) (vfs.File, error) {
	data := make([]byte, size)
	// Damage is copied, for a read to find.
	if err := vfs.ReadFull(open, data, 0); err != nil && !errors.Is(err, vfs.ErrDamaged) {
		return nil, err
	}
	if err := l.fs.MkdirAll(l.dir); err != nil {
		return nil, err
	}
	if err := vfs.WriteFile(l.fs, name, data); err != nil {
		return nil, err
	}
	if l.opts.Relinked != nil {
		l.opts.Relinked(name)
	}
	return l.fs.Open(name)
}
