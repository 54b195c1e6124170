//go:build linux || darwin

package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Space implements FS.
func (OS) Space(dir string) (free, total int64, err error) {
	var stat syscall.Statfs_t
	err = os.NewSyscallError("statfs", syscall.Statfs(dir, &stat))
	free, total = spaceOf(&stat)
	return free, total, err
}

func spaceOf(stat *syscall.Statfs_t) (free, total int64) {
	return int64(stat.Bavail * blockBytes(stat)), int64(stat.Blocks * blockBytes(stat))
}

// Linked returns the space that is saved under an operating system's folder, because files there have several names.
func Linked(dir string) (saved uint64) {
	seen := map[uint64]bool{}
	// A file that is deleted during the walk saves nothing.
	_ = filepath.Walk(dir+"/", func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			inode := info.Sys().(*syscall.Stat_t).Ino
			if seen[inode] {
				saved += uint64(info.Size())
			}
			seen[inode] = true
		}
		return nil
	})
	return saved
}
