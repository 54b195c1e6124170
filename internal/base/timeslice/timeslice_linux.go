package timeslice

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// shortest is the least that Linux grants.
const shortest = 100 * time.Microsecond

// Shorten asks for one thread, and for those that it starts later.
func Shorten(thread int) {
	attributes, err := unix.SchedGetAttr(thread, 0)
	if err == nil {
		attributes.Runtime = uint64(shortest)
		_ = unix.SchedSetAttr(thread, attributes, 0)
	}
}

// ShortenAll asks for the whole program. It goes round twice, since a thread may start another before its own turn comes.
func ShortenAll() {
	for range 2 {
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			Shorten(thread.PID)
		}
	}
}
