package socktime

import (
	"syscall"
	"time"
	"unsafe"
)

// clockMonotonicRaw is the one clock of Linux that a time daemon does not slew.
const clockMonotonicRaw = 4

// steady costs a system call, since Go gives no way into the vDSO.
func steady() int64 {
	now, ok := clockGettime(clockMonotonicRaw)
	if !ok {
		return int64(time.Since(started)) // A sandbox that lacks the clock always does.
	}
	return now
}

func clockGettime(clock uintptr) (_ int64, ok bool) {
	var now syscall.Timespec
	_, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&now)), 0)
	return now.Nano(), errno == 0
}
