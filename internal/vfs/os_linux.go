package vfs

import (
	"errors"
	"io/fs"
	"syscall"
)

func (f osFile) Sync() error { return f.control("fdatasync", syscall.Fdatasync) }

func (f osFile) Allocate(size int64) error {
	err := f.control("fallocate", func(fd int) error { return syscall.Fallocate(fd, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.grow(size)
	}
	return err
}

// control makes a system call on the file, which cannot be closed meanwhile.
func (f osFile) control(op string, call func(fd int) error) error {
	conn, err := f.SyscallConn()
	if err != nil {
		return err
	}
	closed := conn.Control(func(fd uintptr) {
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			err = call(int(fd))
		}
	})
	if err != nil {
		return &fs.PathError{Op: op, Path: f.Name(), Err: err}
	}
	return closed
}
