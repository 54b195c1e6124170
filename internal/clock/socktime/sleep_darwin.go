package socktime

import (
	"encoding/binary"
	"syscall"
	"time"
)

// SleepMark returns a number that grows by at least about the time slept, whenever the machine has been suspended.
// Here that is the date of its last wake.
func SleepMark() int64 {
	timeval, err := syscall.Sysctl("kern.waketime")
	if err != nil || len(timeval) < 8 {
		return 0
	}
	return int64(binary.NativeEndian.Uint64([]byte(timeval))) * int64(time.Second)
}
