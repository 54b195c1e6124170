package socktime

import (
	"net"
	"syscall"
	"time"
)

// ErrDrained is what an adopted connection's Read returns instead of waiting.
// It counts as temporary, so TLS passes it on and can be read again.
var ErrDrained error = syscall.EAGAIN

// Poller lets one goroutine read many connections, which costs a fraction of
// waking one for each. Only that goroutine may call Wait, Poll and Nap.
type Poller interface {
	// Adopt takes over a watched connection that nothing else is using, or returns nil if it
	// cannot. From then on its reads and writes never wait, and it has no deadlines. Poll calls
	// visit, which should read until ErrDrained, once at first and then whenever there is news.
	Adopt(c net.Conn, visit func()) Socket
	// Wait returns true once Poll has something to do, and false after Interrupt.
	Wait() bool
	// Poll visits some of the connections that have news, and returns how many.
	Poll() int
	// Nap sleeps for d. The runtime's own timers would make that a millisecond.
	Nap(d time.Duration)
	// Interrupt ends every Wait, now and later.
	Interrupt()
	// Close releases the poller, but not its connections. Its goroutine must be done with it.
	Close()
}

// Socket is a connection that a Poller has adopted.
type Socket interface {
	// Closed is closed with the connection.
	Closed() <-chan struct{}
	// Clogged reports whether earlier writes are waiting for the peer to read.
	// The connection is visited when they have moved.
	Clogged() bool
	// Revisit asks for a visit.
	Revisit()
}
