//go:build amd64 || arm64

package socktime

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

const (
	// turnBytes is about the most that a socket is read for in one visit.
	turnBytes = 256 << 10
	// maxSeen is the most bytes that stay in the kernel after they were read.
	// Each read counts for at least leastWeight.
	maxSeen, leastWeight = 2 << 10, 128
	// maxUnsent bounds the writes that wait for a peer which does not read.
	maxUnsent = 8 << 20
)

var errNotReading = errors.New("the other end does not read")

// socket implements Socket.
//
// Linux answers the read of every second small segment with a bare ACK, unless the
// read leaves something behind. That packet costs more than the read. So reads only
// peek, and the bytes are dropped after the next write, which has acknowledged them.
type socket struct {
	poller *epoller
	conn   *conn
	visit  func()
	closed chan struct{}

	mu sync.Mutex
	// fd is -1 once the socket is closed.
	fd int
	// seen counts the bytes that were peeked at, and turn those left of this visit's share.
	seen, turn int
	// weight counts the bytes read since the kernel last held none. One byte left of a
	// large packet keeps all its memory, which could shut the window for good.
	weight int
	// drained says that there has been no news since a read came up short, and
	// hungUp that the stream's end has come.
	drained, hungUp bool
	unsent          []byte
}

// overlooked takes the bytes that a read has seen before. Only the kernel touches it.
var overlooked = sync.Pool{New: func() any { return new([maxSeen]byte) }}

func (s *socket) Closed() <-chan struct{} { return s.closed }

func (s *socket) Clogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) > 0
}

func (s *socket) Revisit() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd >= 0 {
		s.poller.rewatch(syscall.EPOLL_CTL_MOD, s.fd)
	}
}

// note begins a visit.
func (s *socket) note(hungUp bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drained, s.turn, s.hungUp = false, turnBytes, s.hungUp || hungUp
	if len(s.unsent) > 0 && s.fd >= 0 {
		n, _ := s.send(s.unsent) // A read meets the same failure.
		if s.unsent = s.unsent[n:]; len(s.unsent) == 0 {
			s.unsent = nil
		}
	}
}

func (s *socket) read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.fd < 0:
		return 0, net.ErrClosed
	case s.hungUp:
		s.dropSeen() // They would hide the end.
	case s.drained:
		return 0, ErrDrained
	}
	if s.turn <= 0 {
		s.poller.rewatch(syscall.EPOLL_CTL_MOD, s.fd)
		return 0, ErrDrained
	}
	c, again := s.conn, overlooked.Get().(*[maxSeen]byte)
	c.vectors = [...]syscall.Iovec{{Base: &again[0], Len: uint64(s.seen)}, {Base: &b[0], Len: uint64(len(b))}}
	c.receive(uintptr(s.fd), syscall.MSG_PEEK)
	overlooked.Put(again)
	n, err := 0, ErrDrained
	if c.errno != syscall.EAGAIN && (c.errno != 0 || s.seen == 0 || c.n > s.seen) {
		c.n -= s.seen
		n, err = c.received(len(b))
	}
	s.drained, s.turn, s.seen = n < len(b), s.turn-n, s.seen+n
	if s.weight += max(n, leastWeight); s.weight > maxSeen {
		s.dropSeen()
	}
	return n, err
}

func (s *socket) dropSeen() {
	for s.seen > 0 {
		n, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, uintptr(s.fd), 0, uintptr(s.seen), syscall.MSG_TRUNC, 0, 0)
		if errno == 0 && n > 0 {
			s.seen -= int(n)
		} else if errno != syscall.EINTR {
			s.close() // To read on might repeat bytes.
		}
	}
	if s.drained {
		s.weight = 0
	}
}

func (s *socket) write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	n, err := 0, error(nil)
	if len(s.unsent) == 0 {
		n, err = s.send(b)
		s.dropSeen()
	} else if len(s.unsent) > maxUnsent {
		err = errNotReading
	}
	if err != nil {
		return n, err
	}
	s.unsent = append(s.unsent, b[n:]...)
	return len(b), nil
}

// send writes as much as the kernel has room for.
func (s *socket) send(b []byte) (sent int, err error) {
	for sent < len(b) {
		n, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(&b[sent])), uintptr(len(b)-sent), syscall.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case 0:
			sent += int(n)
		case syscall.EINTR:
		case syscall.EAGAIN:
			return sent, nil
		default:
			return sent, os.NewSyscallError("send", errno)
		}
	}
	return sent, nil
}

// Close closes the connection, without waiting for unsent writes.
func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Bytes left in the kernel would turn the close into a reset.
	s.dropSeen()
	s.close()
	return nil
}

func (s *socket) close() {
	if s.fd >= 0 {
		s.poller.rewatch(syscall.EPOLL_CTL_DEL, s.fd)
		_ = syscall.Close(s.fd)
		s.fd, s.seen, s.unsent = -1, 0, nil
		close(s.closed)
	}
}
