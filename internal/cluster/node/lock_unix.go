//go:build unix

package node

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// LockFolder makes a data folder, and keeps other processes' nodes out of it.
func LockFolder(dir string) (unlock func(), err error) {
	if err := (vfs.OS{}).MkdirAll(dir); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	// Some filesystems have no locks, which is no reason not to run.
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		_ = folder.Close()
		return nil, fmt.Errorf("another node is using %s; each needs a folder of its own", dir)
	}
	return func() { _ = folder.Close() }, nil
}
