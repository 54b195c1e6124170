package network

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseNaps gives the calling goroutine a thread that the kernel wakes on time,
// and returns the way to sleep on it.
func preciseNaps() func(time.Duration) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // Without it a nap is 50 µs longer.
	return func(d time.Duration) {
		wait := unix.NsecToTimespec(int64(d))
		_ = unix.Nanosleep(&wait, nil) // Waking early does no harm.
	}
}

// nonBlocking returns a write that takes only what the socket has room for.
func nonBlocking(c net.Conn) func([]byte) (int, error) {
	raw, err := c.(syscall.Conn).SyscallConn()
	if err != nil {
		return c.Write
	}
	var (
		bytes   []byte
		n       int
		failure error
	)
	write := func(fd uintptr) { n, failure = unix.Write(int(fd), bytes) }
	return func(b []byte) (int, error) {
		bytes = b
		if err := raw.Control(write); err != nil {
			return 0, err
		}
		if errors.Is(failure, unix.EAGAIN) || errors.Is(failure, unix.EINTR) {
			return 0, nil
		}
		return max(n, 0), failure
	}
}
