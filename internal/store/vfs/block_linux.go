package vfs

import "syscall"

// blockBytes is the unit of a volume's counts. Bsize is only the best size for a transfer: 256 times that on virtiofs.
func blockBytes(stat *syscall.Statfs_t) uint64 { return uint64(stat.Frsize) }
