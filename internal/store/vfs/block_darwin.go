package vfs

import "syscall"

// blockBytes is the unit of a volume's counts.
func blockBytes(stat *syscall.Statfs_t) uint64 { return uint64(stat.Bsize) }
