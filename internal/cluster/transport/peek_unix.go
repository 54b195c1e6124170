//go:build unix

package transport

import (
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// peekSocket looks at a TCP socket's first byte and leaves it in the kernel, so
// that the connection needs no wrapper and keeps its socket options.
func peekSocket(conn net.Conn) (first byte, ok bool, err error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return 0, false, nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, true, err
	}
	var (
		b       [1]byte
		n       int
		peekErr error
	)
	err = raw.Read(func(fd uintptr) (done bool) {
		for peekErr = unix.EINTR; errors.Is(peekErr, unix.EINTR); {
			n, _, peekErr = unix.Recvfrom(int(fd), b[:], unix.MSG_PEEK)
		}
		return !errors.Is(peekErr, unix.EAGAIN)
	})
	if err = errors.Join(err, peekErr); err == nil && n == 0 {
		err = io.EOF
	}
	return b[0], true, err
}
