// Package socktime tells when the bytes read from a connection reached this
// machine. On Linux it asks the kernel, so that time spent waiting for a busy
// reader does not widen a clock bound.
package socktime

import (
	"net"
	"time"
)

var (
	started = time.Now()
	origin  = steady()
	rising  = ratchet{source: func() int64 { return steady() - origin }}
)

// Now reads the system's steady clock, in nanoseconds since the program began. That is a
// monotonic clock whose rate no time daemon changes. It is positive, and rises even if the system's goes back.
// Every instant in this package is on that clock.
func Now() int64 { return rising.read() }

// Read returns the system's wall clock and then its steady clock.
func Read() (wall, instant int64) { return time.Now().UnixNano(), Now() }

// Timer returns an instant no earlier than the arrival of the last byte read so
// far. Only the goroutine that reads may call it.
type Timer func() int64

// Timed is a connection that knows when its bytes arrived.
type Timed interface {
	// Arrivals starts the timing.
	Arrivals() Timer
}

// Watch starts timing c, and returns the connection to use in its place. It
// looks for a Timed connection, as Wrap gives, beneath any wrappers that have a NetConn
// method, as tls.Conn has. Without one, the timer gives the time of its call.
//
// Reads should offer more room than the bytes need: the kernel's stamps are
// trusted only since a read that came up short, and so emptied the socket.
func Watch(c net.Conn) (net.Conn, Timer) {
	c = Wrap(c)
	if inner, ok := beneath[Timed](c); ok {
		return c, inner.Arrivals()
	}
	return c, Now
}

// SetLinger is that of the TCP connection under any wrappers. With none, it does nothing.
func SetLinger(c net.Conn, seconds int) {
	if tcp, ok := beneath[interface{ SetLinger(int) error }](c); ok {
		_ = tcp.SetLinger(seconds) // It fails only once the connection is closed.
	}
}

// beneath finds a T among c and the connections that it wraps.
func beneath[T any](c net.Conn) (T, bool) {
	for {
		found, ok := c.(T)
		wrapper, wraps := c.(interface{ NetConn() net.Conn })
		if ok || !wraps {
			return found, ok
		}
		c = wrapper.NetConn()
	}
}
