//go:build amd64 || arm64

package arrival

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// steadyWithin is how far wall minus monotonic time may seem to move between
// two reads before the wall clock counts as stepped.
const steadyWithin = 1000

// Wrap prepares a TCP connection for Watch, and returns any other unchanged.
// It belongs beneath TLS, and costs nothing until Watch is called.
func Wrap(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		return &conn{Conn: tcp, tcp: tcp}
	}
	return c
}

// conn reads with recvmsg, which gives the arrival time of the newest packet
// that a read consumed. Earlier bytes were sent before that packet was.
type conn struct {
	net.Conn
	tcp *net.TCPConn
	// raw is nil until the connection is watched.
	raw   syscall.RawConn
	woken func()

	// latest is the answer of the timer.
	latest int64
	// drainedAt is when a read last emptied the socket, and epoch was wall minus
	// monotonic time then. The kernel stamps with the wall clock, which may step.
	drainedAt, epoch int64

	// The arguments and results of receive live here so that Read does not allocate.
	receiveFunc func(fd uintptr) bool
	header      syscall.Msghdr
	vector      syscall.Iovec
	control     struct {
		syscall.Cmsghdr
		stamp syscall.Timespec
	}
	n     int
	errno syscall.Errno
}

func (c *conn) watch(woken func()) Timer {
	raw, err := c.tcp.SyscallConn()
	if err != nil {
		return Now
	}
	// A socket that refuses the option gives no stamps, which Read allows for.
	_ = raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1)
	})
	// What came earlier is timed as now, so even the first read can use its stamp.
	wall, now := Read()
	c.raw, c.woken, c.receiveFunc = raw, woken, c.receive
	c.latest, c.drainedAt, c.epoch = now, now, wall-now
	return func() int64 { return c.latest }
}

func (c *conn) Read(b []byte) (int, error) {
	if c.raw == nil || len(b) == 0 {
		return c.tcp.Read(b)
	}
	c.vector = syscall.Iovec{Base: &b[0], Len: uint64(len(b))}
	switch err := c.raw.Read(c.receiveFunc); {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError("recvmsg", c.errno)
	case c.n == 0:
		return 0, io.EOF
	}
	c.noteArrival(c.n < len(b))
	return c.n, nil
}

func (c *conn) receive(fd uintptr) (done bool) {
	if c.errno == syscall.EAGAIN && c.woken != nil {
		c.woken()
	}
	for {
		c.control.Cmsghdr = syscall.Cmsghdr{}
		c.header = syscall.Msghdr{
			Iov: &c.vector, Iovlen: 1,
			Control: (*byte)(unsafe.Pointer(&c.control)), Controllen: uint64(unsafe.Sizeof(c.control)),
		}
		// The socket never blocks, so the scheduler need not be told.
		n, _, errno := syscall.RawSyscall(syscall.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&c.header)), 0)
		if c.n, c.errno = int(n), errno; errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}

func (c *conn) noteArrival(drained bool) {
	wall, now := Read()
	epoch, arrived := wall-now, now
	stamped := c.control.Level == syscall.SOL_SOCKET && c.control.Type == syscall.SCM_TIMESTAMPNS
	if moved := epoch - c.epoch; stamped && max(moved, -moved) <= steadyWithin {
		arrived = min(max(c.control.stamp.Nano()-min(epoch, c.epoch), c.drainedAt), now)
	}
	c.latest = max(c.latest, arrived)
	if drained {
		c.drainedAt, c.epoch = now, epoch
	}
}
