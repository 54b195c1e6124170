//go:build linux || darwin

package vfs

import (
	"os"
	"syscall"
)

// Space implements FS.
func (OS) Space(dir string) (free, total int64, err error) {
	var stat syscall.Statfs_t
	err = os.NewSyscallError("statfs", syscall.Statfs(dir, &stat))
	return int64(stat.Bavail * uint64(stat.Bsize)), int64(stat.Blocks * uint64(stat.Bsize)), err
}
