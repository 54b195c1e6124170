package live

import (
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/lab/world"
)

const (
	// datagramBytes is the size from which a datagram takes no more messages.
	datagramBytes = 1200
	socketBuffer  = 4 << 20
)

// socket carries one process's messages. What the kernel drops is lost, as on any
// network, and the towers make up for it.
type socket struct {
	conn   *net.UDPConn
	raw    syscall.RawConn
	buffer []byte
	// origin and peers are those of the current run.
	origin int64
	peers  []netip.AddrPort
	// outgoing holds the open datagram to each process.
	outgoing map[int][]byte
}

// inherit takes up the socket that the host passed on.
func inherit(file *os.File) (*socket, error) {
	defer file.Close()
	packets, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	conn := packets.(*net.UDPConn)
	_ = conn.SetReadBuffer(socketBuffer) // a smaller one only loses more
	raw, err := conn.SyscallConn()
	return &socket{conn: conn, raw: raw, buffer: make([]byte, 1<<16), outgoing: map[int][]byte{}}, err
}

func (s *socket) send(process int, m *world.Message) {
	b := s.outgoing[process]
	if b == nil {
		b = appendHeader(make([]byte, 0, 256), s.origin)
	}
	if s.outgoing[process] = appendMessage(b, m); len(s.outgoing[process]) >= datagramBytes {
		s.flush()
	}
}

func (s *socket) flush() {
	for process, b := range s.outgoing {
		_, _ = s.conn.WriteToUDPAddrPort(b, s.peers[process])
	}
	clear(s.outgoing)
}

// receive waits up to patience for a datagram, and returns its messages. It asks
// the kernel itself, because Go's timers round a short wait up to a millisecond,
// which is several message delays.
func (s *socket) receive(patience time.Duration, towers int) (messages []*world.Message, arrived bool) {
	_ = s.raw.Control(func(fd uintptr) {
		if patience > 0 {
			var readable unix.FdSet
			readable.Set(int(fd))
			if n, _ := unix.Select(int(fd)+1, &readable, nil, nil, new(unix.NsecToTimeval(int64(patience)))); n <= 0 {
				return
			}
		}
		// The socket does not block. The run's origin keeps out all but its own datagrams.
		if n, err := unix.Read(int(fd), s.buffer); err == nil {
			messages, arrived = readDatagram(s.buffer[:n], s.origin, towers), true
		}
	})
	return messages, arrived
}
