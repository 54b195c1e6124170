package vfs

import (
	"syscall"
	"testing"
)

func TestAVolumeIsMeasuredInBlocksAndNotInTransfers(t *testing.T) {
	virtiofs := syscall.Statfs_t{Bsize: 1 << 20, Frsize: 4 << 10, Blocks: 1 << 18, Bavail: 1 << 17}
	if free, total := spaceOf(&virtiofs); free != 512<<20 || total != 1<<30 {
		t.Errorf("%d of %d bytes are free", free, total)
	}
}
