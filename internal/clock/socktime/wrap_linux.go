//go:build amd64 || arm64

package socktime

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Between two reads, wall minus steady time may move by steadyWithin, and by one part in
// mostSlew of the time. More is a step or a fast slew, which may have turned meanwhile.
const steadyWithin, mostSlew = 5000, 2000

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
	raw syscall.RawConn
	// socket replaces tcp once a poller has adopted the connection.
	socket atomic.Pointer[socket]

	// latest is the answer of the timer.
	latest int64
	// drainedAt is when a read last emptied the socket, and epoch was wall minus
	// steady time then. The kernel stamps with the wall clock, which may step.
	drainedAt, epoch int64

	// The arguments and results of receive live here so that Read does not allocate.
	receiveFunc func(fd uintptr) bool
	header      syscall.Msghdr
	vectors     [2]syscall.Iovec
	control     struct {
		syscall.Cmsghdr
		stamp syscall.Timespec
	}
	n     int
	errno syscall.Errno
}

// Arrivals implements Timed.
func (c *conn) Arrivals() Timer {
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
	c.raw, c.receiveFunc = raw, func(fd uintptr) bool { return c.receive(fd, 0) }
	c.latest, c.drainedAt, c.epoch = now, now, wall-now
	return func() int64 { return c.latest }
}

func (c *conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	if s := c.socket.Load(); s != nil {
		return s.read(b)
	}
	if c.raw == nil {
		return c.tcp.Read(b)
	}
	c.vectors[1] = syscall.Iovec{Base: &b[0], Len: uint64(len(b))}
	if err := c.raw.Read(c.receiveFunc); err != nil {
		return 0, err
	}
	return c.received(len(b))
}

func (c *conn) Write(b []byte) (int, error) {
	if s := c.socket.Load(); s != nil {
		return s.write(b)
	}
	return c.tcp.Write(b)
}

func (c *conn) SetLinger(seconds int) error { return c.tcp.SetLinger(seconds) }

func (c *conn) Close() error {
	// In this order, either Adopt sees the close or the close sees the socket.
	err := c.tcp.Close()
	if s := c.socket.Load(); s != nil {
		return s.Close()
	}
	return err
}

// received gives the result of receive, which had room for so many bytes.
func (c *conn) received(room int) (int, error) {
	switch {
	case c.errno != 0:
		return 0, os.NewSyscallError("recvmsg", c.errno)
	case c.n == 0:
		return 0, io.EOF
	}
	c.noteArrival(c.n < room)
	return c.n, nil
}

func (c *conn) receive(fd, flags uintptr) (done bool) {
	for {
		c.control.Cmsghdr = syscall.Cmsghdr{}
		c.header = syscall.Msghdr{
			Iov: &c.vectors[0], Iovlen: uint64(len(c.vectors)),
			Control: (*byte)(unsafe.Pointer(&c.control)), Controllen: uint64(unsafe.Sizeof(c.control)),
		}
		// The socket never blocks, so the scheduler need not be told.
		n, _, errno := syscall.RawSyscall(syscall.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&c.header)), flags)
		if c.n, c.errno = int(n), errno; errno != syscall.EINTR {
			return errno != syscall.EAGAIN
		}
	}
}

func (c *conn) noteArrival(drained bool) {
	wall, now := Read()
	epoch, arrived := wall-now, now
	stamped := c.control.Level == syscall.SOL_SOCKET && c.control.Type == syscall.SCM_TIMESTAMPNS
	if moved := epoch - c.epoch; stamped && max(moved, -moved) <= steadyWithin+(now-c.drainedAt)/mostSlew {
		arrived = min(max(c.control.stamp.Nano()-min(epoch, c.epoch), c.drainedAt), now)
	}
	c.latest = max(c.latest, arrived)
	if drained {
		c.drainedAt, c.epoch = now, epoch
	}
}
