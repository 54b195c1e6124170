package network

import (
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/testbed/punctual"
)

// inlets are the sockets that a courier reads for itself. A goroutine for each would
// wait behind the clients' flushes, and so hold up the commit of those very flushes.
type inlets struct {
	mu    sync.Mutex
	added []polledInlet
	// Only the courier uses these.
	open   []polledInlet
	polled []unix.PollFd
}

type polledInlet struct {
	*inlet
	descriptor int32
}

func (s *inlets) add(in *inlet) {
	raw, err := in.socket.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.added = append(s.added, polledInlet{in, int32(fd)})
		})
	}
	if err != nil {
		close(in.ended)
	}
}

// serve waits up to so long for bytes, and passes on those that have come.
func (s *inlets) serve(sleeper *punctual.Sleeper, wait time.Duration) {
	s.mu.Lock()
	s.open, s.added = append(s.open, s.added...), nil
	s.mu.Unlock()
	s.polled = s.polled[:0]
	for _, in := range s.open {
		if in.out.full() {
			in.descriptor = -1
		}
		s.polled = append(s.polled, unix.PollFd{Fd: in.descriptor, Events: unix.POLLIN})
	}
	if wait == 0 && len(s.open) == 0 || !sleeper.Poll(s.polled, wait) {
		return
	}
	for i, p := range slices.Backward(s.polled) {
		if p.Revents != 0 && !s.open[i].pass() {
			s.open = slices.Delete(s.open, i, i+1)
		}
	}
}

// nonBlocking returns a write that takes only what the socket has room for.
func nonBlocking(c net.Conn) func([]byte) (int, error) {
	raw, err := c.(syscall.Conn).SyscallConn()
	if err != nil {
		return c.Write
	}
	var (
		bytes []byte
		n     uintptr
		errno syscall.Errno
	)
	write := func(fd uintptr) {
		n, _, errno = unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(bytes))), uintptr(len(bytes)))
	}
	return func(b []byte) (int, error) {
		bytes = b
		switch err := raw.Control(write); {
		case err != nil || errno == unix.EAGAIN || errno == unix.EINTR:
			return 0, err
		case errno != 0:
			return 0, errno
		}
		return int(n), nil
	}
}
