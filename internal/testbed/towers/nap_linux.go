package towers

import (
	"time"

	"golang.org/x/sys/unix"
)

// nap sleeps in the kernel, because Go's timers round a short sleep up to a
// millisecond, which is two of a tower's intervals.
func nap(d time.Duration) {
	wait := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&wait, nil) // Waking early does no harm.
}
