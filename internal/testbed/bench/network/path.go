package network

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// One packet in stallEvery also meets a stall, whose mean is stallScale times the jitter's scale.
const stallEvery, stallScale = 20, 11.4

// relayBuffer is the most that a relay takes from a socket at once.
const relayBuffer = 256 << 10

// Delay is the time that one direction of a path takes.
type Delay struct{ Least, Jitter time.Duration }

// Draw gives one packet's delay. It waits in three queues, so it is as seldom near
// the least as on the measured network, where the best of 3 s was 30 µs above it.
func (d Delay) Draw() time.Duration {
	waits := rand.ExpFloat64() + rand.ExpFloat64() + rand.ExpFloat64()
	if rand.IntN(stallEvery) == 0 {
		waits += stallScale * rand.ExpFloat64()
	}
	return d.Least + time.Duration(waits*float64(d.Jitter))
}

// Path is both directions, as the side that dials sees them.
type Path struct {
	Out, Back Delay
	network   *Network
	client    *client
}

// Dial connects over a client's path.
func (p Path) Dial(ctx context.Context, address string) (net.Conn, error) {
	raw, err := p.client.dial(ctx, address)
	if err != nil || p.Out == (Delay{}) {
		return raw, err
	}
	c := &conn{out: newPipe(raw, p.Out, p.network.clientCourier()), back: p.Back}
	c.Conn, c.received = socktime.Watch(raw)
	return c, nil
}

// conn is a client's end of a path.
type conn struct {
	net.Conn
	out  *pipe
	back Delay
	// received is when the kernel took the last byte read, and arrived when it would have.
	received socktime.Timer
	arrived  int64
}

// Write also passes on the packets that are due. On few cores, the clients would otherwise
// flush faster than the couriers can follow, and the network would be slower than described.
func (c *conn) Write(b []byte) (int, error) {
	defer c.out.courier.help()
	return c.out.send(b, socktime.Now())
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 {
		c.arrived = max(c.arrived, c.received()+int64(c.back.Draw()))
		time.Sleep(time.Duration(c.arrived - socktime.Now()))
	}
	return n, err
}

// Arrivals stands in for the kernel's stamps, so that a reader which wakes late
// widens a clock bound no more than on a real network.
func (c *conn) Arrivals() socktime.Timer { return func() int64 { return c.arrived } }

func (c *conn) Close() error {
	c.out.fail(net.ErrClosed)
	return c.Conn.Close()
}

// Relay returns an address whose connections reach the target over the path.
func (p Path) Relay(target string) (string, error) {
	listener, err := net.Listen("tcp", local.Loopback(0))
	if err != nil {
		return "", err
	}
	n := p.network
	context.AfterFunc(n.life, func() { listener.Close() })
	n.running.Go(func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() { p.relay(near, target) })
		}
	})
	return listener.Addr().String(), nil
}

func (p Path) relay(near net.Conn, target string) {
	n := p.network
	far, err := new(net.Dialer).DialContext(n.life, "tcp", target)
	if err != nil {
		near.Close()
		return
	}
	n.running.Go(func() { n.forward(near, far, p.Back) })
	n.forward(far, near, p.Out)
}

// forward copies until either end fails, and then closes the one that it writes to.
func (n *Network) forward(to, from net.Conn, delay Delay) {
	out := newPipe(to, delay, n.couriers[0])
	defer context.AfterFunc(n.life, func() {
		out.fail(net.ErrClosed)
		from.Close()
	})()
	in := &inlet{socket: from, out: out, buffer: make([]byte, relayBuffer), ended: make(chan struct{})}
	in.timed, in.received = socktime.Watch(from)
	n.couriers[0].inlets.add(in)
	select {
	case <-in.ended:
	case <-n.life.Done():
	}
	out.drain()
	to.Close()
}

// inlet is a socket whose bytes go into a pipe.
type inlet struct {
	socket, timed net.Conn
	received      socktime.Timer
	out           *pipe
	buffer        []byte
	ended         chan struct{}
}

// pass moves what one read gives, and reports whether more may come. The bytes are delayed
// from when they were received, so that the relay's own time is part of the delay.
func (in *inlet) pass() bool {
	n, err := in.timed.Read(in.buffer)
	if err == nil {
		_, err = in.out.send(in.buffer[:n], in.received())
	}
	if err != nil {
		close(in.ended)
	}
	return err == nil
}
