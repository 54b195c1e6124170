package vfs

import (
	"cmp"
	"errors"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// writeBehindBytes is how much a file may gather before its write-back starts.
// One large sync would hold up the log's small ones.
const writeBehindBytes = 512 << 10

func (f osFile) WriteAt(p []byte, off int64) (int, error) {
	n, err := f.File.WriteAt(p, off)
	if err == nil && f.dirty.Add(int64(n)) >= writeBehindBytes {
		f.dirty.Store(0)
		// It is only a hint: Sync reports any failure to write.
		_ = f.control("sync_file_range", func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
	return n, err
}

func (f osFile) Sync() error {
	f.dirty.Store(0)
	return f.control("fdatasync", syscall.Fdatasync)
}

func (f osFile) Allocate(size int64) error {
	err := f.control("fallocate", func(fd int) error { return syscall.Fallocate(fd, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.grow(size)
	}
	return err
}

// unlinked asks for no times. Once those have been read, Linux gives the next write a new one, which
// some file systems save with each sync. That made a sync a sixth slower.
func (f osFile) unlinked() bool {
	var named, open unix.Statx_t
	err := f.control("statx", func(fd int) error {
		return cmp.Or(unix.Statx(unix.AT_FDCWD, f.Name(), 0, unix.STATX_INO, &named), unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_INO, &open))
	})
	if err == nil && named.Ino == open.Ino && named.Dev_major == open.Dev_major && named.Dev_minor == open.Dev_minor && named.Mask&open.Mask&unix.STATX_INO != 0 {
		return false
	}
	return f.unlinkedByStat()
}

func (OS) birth(dir string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}

func (OS) changed(name string) int64 {
	var stat unix.Stat_t
	if unix.Stat(name, &stat) != nil {
		return 0
	}
	return stat.Ctim.Nano()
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
