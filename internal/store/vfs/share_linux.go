package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

var errNameless = errors.New("the file lives on under another name, or is pinned")

// Link implements linker.
func (OS) Link(from, to string) error { return os.Link(from, to) }

func (f osFile) pin() { _ = f.lock(unix.LOCK_SH) } // Where there are no locks, Truncate takes every file for pinned.

func (f osFile) lock(how int) error {
	return f.control("flock", func(fd int) error { return unix.Flock(fd, how|unix.LOCK_NB) })
}

// Truncate first takes a copy of a file that has another name too.
func (f osFile) Truncate(size int64) error {
	open, err := f.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(f.Name())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch links, mine := open.Sys().(*syscall.Stat_t).Nlink, err == nil && os.SameFile(open, named); {
	case mine && links > 1:
		if err := f.unshare(min(size, open.Size())); err != nil {
			return err
		}
	case !mine && (links > 0 || f.lock(unix.LOCK_EX) != nil):
		return errNameless
	}
	return f.File.Truncate(size)
}

// unshare puts a copy of the first bytes in the file's place, under its name and its descriptor.
func (f osFile) unshare(size int64) error {
	temp := f.Name() + ".tmp"
	if err := Copy(OS{}, f.Name(), temp, size); err != nil {
		return errors.Join(err, RemoveIfExists(OS{}, temp))
	}
	own, err := os.OpenFile(temp, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer own.Close()
	return f.become(own)
}

func (f osFile) merge(twin string, same func(File) bool) (merged bool, _ error) {
	ours, err := f.Stat()
	if err != nil {
		return false, err
	}
	if theirs, err := os.Stat(twin); err != nil || os.SameFile(ours, theirs) {
		return err == nil, err
	}
	temp := filepath.Join(filepath.Dir(f.Name()), MergingName)
	defer os.Remove(temp)
	if err := os.Link(twin, temp); err != nil {
		return false, err
	}
	theirs, err := OS{}.Open(temp)
	if err != nil {
		return false, err
	}
	defer theirs.Close()
	if !same(theirs) {
		return false, nil
	}
	if err = theirs.Sync(); err == nil {
		err = f.become(theirs.(osFile).File)
	}
	return err == nil, err
}

// become gives the file's name and its descriptor to another in the same folder.
func (f osFile) become(other *os.File) error {
	if err := os.Rename(other.Name(), f.Name()); err != nil {
		return err
	}
	err := f.control("dup3", func(fd int) error { return unix.Dup3(int(other.Fd()), fd, unix.O_CLOEXEC) })
	return errors.Join(err, OS{}.SyncDir(filepath.Dir(f.Name())))
}
