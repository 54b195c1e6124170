//go:build unix

package volume

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The bridge of a node that was killed holds the lock a moment longer than that node.
const lockWait, lockEvery = 2 * time.Second, 10 * time.Millisecond

// Lock makes a data folder, and keeps other processes' nodes out of it.
func Lock(dir string) (unlock func(), err error) {
	if err := (vfs.OS{}).MkdirAll(dir); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	// Some filesystems have no locks, which is no reason not to run.
	for began := time.Now(); errors.Is(unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK); time.Sleep(lockEvery) {
		if time.Since(began) > lockWait {
			_ = folder.Close()
			return nil, fmt.Errorf("another node is using %s; each needs a folder of its own", dir)
		}
	}
	return func() { _ = folder.Close() }, nil
}
