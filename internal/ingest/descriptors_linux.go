package ingest

import "golang.org/x/sys/unix"

// reserveDescriptors grows the process's table of open files ahead of need. Linux doubles it when it is full, and
// nothing is accepted for 10 to 30 ms meanwhile. That would be just when a failed node's clients arrive.
func reserveDescriptors(count uint64) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(count, limit.Cur-1)))
	if err == nil {
		_ = unix.Close(highest) // The table never shrinks.
	}
}
