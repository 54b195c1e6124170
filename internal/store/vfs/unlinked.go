package vfs

import (
	"errors"
	"io/fs"
	"os"
)

// Unlinked reports whether an open file is known to have lost the name that it was opened by. It then
// reads and syncs as ever, and is gone once it is closed.
func Unlinked(f File) bool {
	named, able := f.(interface{ unlinked() bool })
	return able && named.unlinked()
}

func (f osFile) unlinkedByStat() bool {
	named, err := os.Stat(f.Name())
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	open, err := f.Stat()
	return err == nil && !os.SameFile(open, named)
}

func (f *memFile) unlinked() bool {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.fs.names[f.name] != f.node
}
