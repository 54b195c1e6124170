package network

import (
	"net"
	"sync"
	"time"
)

const (
	// mostHeld is the bytes under way at which a sender waits, as it would for TCP's window.
	mostHeld = 4 << 20
	// retryAfter is the wait for a receiver whose socket is full.
	retryAfter = int64(200 * time.Microsecond)
	// none is the time at which an empty pipe is due.
	none = 0
)

// pipe holds what is written to a connection until it is due, and keeps its order.
type pipe struct {
	write   func([]byte) (int, error)
	delay   Delay
	courier *courier

	mu    sync.Mutex
	moved sync.Cond
	// The packets lie one after another in bytes, from the offset sent.
	bytes   []byte
	sent    int
	packets []packet
	err     error
}

type packet struct {
	due  int64
	size int
}

func newPipe(to net.Conn, delay Delay, c *courier) *pipe {
	p := &pipe{write: nonBlocking(to), delay: delay, courier: c}
	p.moved.L = &p.mu
	return p
}

// send takes bytes that left at an instant of socktime's clock.
func (p *pipe) send(b []byte, left int64) (int, error) {
	due := left + int64(p.delay.Draw())
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.blocks() {
		p.moved.Wait()
	}
	if p.err != nil {
		return 0, p.err
	}
	if len(p.packets) == 0 {
		p.courier.call(p, due)
	}
	p.bytes, p.packets = append(p.bytes, b...), append(p.packets, packet{due, len(b)})
	return len(b), nil
}

// full reports whether send would wait.
func (p *pipe) full() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.blocks()
}

func (p *pipe) blocks() bool { return p.err == nil && len(p.bytes)-p.sent >= mostHeld }

// deliver writes what is due, and returns when to come again.
func (p *pipe) deliver(now int64) (next int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.moved.Broadcast()
	count, size := 0, 0
	for ; count < len(p.packets) && p.packets[count].due <= now; count++ {
		size += p.packets[count].size
	}
	if p.err != nil {
		return none
	}
	var n int
	n, p.err = p.write(p.bytes[p.sent : p.sent+size])
	if p.sent += n; p.sent >= len(p.bytes)/2 {
		p.bytes, p.sent = append(p.bytes[:0], p.bytes[p.sent:]...), 0
	}
	if n < size {
		count--
		p.packets[count] = packet{now + retryAfter, size - n}
	}
	p.packets = append(p.packets[:0], p.packets[count:]...)
	if len(p.packets) == 0 {
		return none
	}
	// A packet that was overtaken arrives with the one before it.
	return max(p.packets[0].due, now)
}

// fail drops what is under way.
func (p *pipe) fail(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.err = err
	p.moved.Broadcast()
}

// drain returns once nothing is under way.
func (p *pipe) drain() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.err == nil && len(p.packets) > 0 {
		p.moved.Wait()
	}
}
