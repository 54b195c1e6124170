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
	var now syscall.Timespec
	if _, _, errno := syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockMonotonicRaw, uintptr(unsafe.Pointer(&now)), 0); errno != 0 {
		return int64(time.Since(started)) // A sandbox that lacks the clock always does.
	}
	return now.Nano()
}
