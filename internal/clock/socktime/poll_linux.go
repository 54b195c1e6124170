//go:build amd64 || arm64

package socktime

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"
)

const (
	clockMonotonic = 1
	edgeTriggered  = 1 << 31
)

// epoller implements Poller.
type epoller struct {
	// The sockets are in the epoll set ready. The runtime watches only gate, which
	// holds that set for one event at a time, so that packets wake nobody but Wait.
	ready, gate, timer descriptor
	events             [128]syscall.EpollEvent
	polled             []*socket

	mu sync.Mutex
	// sockets is indexed by descriptor.
	sockets []*socket
	closed  bool
}

// descriptor is an open file with its number, which File.Fd may not be asked for.
type descriptor struct {
	*os.File
	fd int
}

func (d *descriptor) open(fd int, err error) error {
	if err == nil {
		*d = descriptor{os.NewFile(uintptr(fd), "poller"), fd}
	}
	return err
}

// opened gives the result of a system call that opens a descriptor.
func opened(fd, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

func newGate() (int, error) {
	fd, err := syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)
	if err == nil {
		err = syscall.SetNonblock(fd, true) // which has the runtime watch it
	}
	return fd, err
}

// NewPoller returns a poller with no connections.
func NewPoller() (Poller, error) {
	p := &epoller{}
	err := errors.Join(
		p.ready.open(syscall.EpollCreate1(syscall.EPOLL_CLOEXEC)),
		p.gate.open(newGate()),
		p.timer.open(opened(syscall.RawSyscall(syscall.SYS_TIMERFD_CREATE, clockMonotonic, syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0))))
	if err == nil {
		err = errors.Join(p.gate.SetDeadline(time.Time{}), p.timer.SetDeadline(time.Time{}), p.arm(syscall.EPOLL_CTL_ADD))
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *epoller) arm(op int) error {
	return syscall.EpollCtl(p.gate.fd, op, p.ready.fd, &syscall.EpollEvent{Events: syscall.EPOLLIN | syscall.EPOLLONESHOT})
}

func (p *epoller) Adopt(c net.Conn, visit func()) Socket {
	inner, ok := beneath[*conn](c)
	p.mu.Lock()
	defer p.mu.Unlock()
	if !ok || inner.raw == nil || p.closed {
		return nil
	}
	// Closing the original is the only way to take it from the runtime's poller.
	s := &socket{poller: p, conn: inner, visit: visit, closed: make(chan struct{})}
	var err error
	if inner.raw.Control(func(fd uintptr) {
		s.fd, err = opened(syscall.Syscall(syscall.SYS_FCNTL, fd, syscall.F_DUPFD_CLOEXEC, 0))
	}) != nil || err != nil {
		return nil
	}
	if p.watch(syscall.EPOLL_CTL_ADD, s.fd) != nil {
		_ = syscall.Close(s.fd)
		return nil
	}
	p.sockets = append(p.sockets, make([]*socket, max(s.fd+1-len(p.sockets), 0))...)
	p.sockets[s.fd] = s
	inner.socket.Store(s)
	if inner.tcp.Close() != nil {
		go s.Close() // Someone has just closed the connection.
	}
	return s
}

func (p *epoller) watch(op, fd int) error {
	return syscall.EpollCtl(p.ready.fd, op, fd, &syscall.EpollEvent{Events: syscall.EPOLLIN | syscall.EPOLLOUT | syscall.EPOLLRDHUP | edgeTriggered, Fd: int32(fd)})
}

// rewatch changes the watch on an open socket. Any change but its removal has Poll visit it.
func (p *epoller) rewatch(op, fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if op == syscall.EPOLL_CTL_DEL {
		p.sockets[fd] = nil
	}
	if !p.closed {
		_ = p.watch(op, fd) // It allocates nothing, and both descriptors are open.
	}
}

func (p *epoller) Wait() bool {
	gate, err := p.gate.SyscallConn()
	if err == nil {
		err = p.arm(syscall.EPOLL_CTL_MOD)
	}
	return err == nil && gate.Read(func(fd uintptr) bool { return p.collect(int(fd)) > 0 }) == nil
}

func (p *epoller) Interrupt() { _ = p.gate.SetDeadline(time.Unix(1, 0)) }

// collect takes the events that an epoll set has now.
func (p *epoller) collect(set int) int {
	for {
		n, _, errno := syscall.RawSyscall6(syscall.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		if errno != syscall.EINTR {
			return max(int(n), 0)
		}
	}
}

func (p *epoller) Poll() int {
	events := p.events[:p.collect(p.ready.fd)]
	p.mu.Lock()
	for _, e := range events {
		var s *socket
		if int(e.Fd) < len(p.sockets) {
			s = p.sockets[e.Fd]
		}
		p.polled = append(p.polled, s)
	}
	p.mu.Unlock()
	for i, s := range p.polled {
		if s != nil {
			s.note(events[i].Events&(syscall.EPOLLRDHUP|syscall.EPOLLHUP|syscall.EPOLLERR) != 0)
			s.visit()
		}
	}
	clear(p.polled)
	p.polled = p.polled[:0]
	return len(events)
}

func (p *epoller) Nap(d time.Duration) {
	if d <= 0 {
		return
	}
	var expiries [8]byte
	periodAndDelay := [2]syscall.Timespec{1: syscall.NsecToTimespec(int64(d))}
	if _, _, errno := syscall.RawSyscall6(syscall.SYS_TIMERFD_SETTIME, uintptr(p.timer.fd), 0, uintptr(unsafe.Pointer(&periodAndDelay)), 0, 0, 0); errno == 0 {
		_, _ = p.timer.Read(expiries[:]) // Waking early does no harm.
	}
}

func (p *epoller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	_, _, _ = p.ready.Close(), p.gate.Close(), p.timer.Close()
}
