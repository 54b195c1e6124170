package verify

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	timed "github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// proxyBuffer is large so that a delayed wire, which sleeps once for each
// write, still carries a full load.
const proxyBuffer = 2 << 20

// wire is one direction of the path between two parties.
type wire struct {
	cut   atomic.Bool
	delay atomic.Int64
	// dropped and delayed count bytes, to confirm that a fault took effect.
	dropped, delayed atomic.Int64

	mu sync.Mutex
	// torn holds the connections that have lost bytes, and so can carry no more.
	torn map[*faultyConn]bool
}

// swallows reports whether n bytes of a connection are lost.
func (w *wire) swallows(c *faultyConn, n int) bool {
	if !w.cut.Load() {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.cut.Load() {
		return false
	}
	if w.torn == nil {
		w.torn = map[*faultyConn]bool{}
	}
	w.torn[c] = true
	w.dropped.Add(int64(n))
	return true
}

// mend ends a cut or a delay, and resets the connections that lost bytes.
func (w *wire) mend() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for c := range w.torn {
		c.Close()
	}
	w.torn = nil
	w.cut.Store(false)
	w.delay.Store(0)
}

// path is both directions, as the party that dials sees them.
type path struct{ out, in *wire }

func (p path) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: 2 * time.Second}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &faultyConn{timed.Wrap(conn), p}, nil
}

// faultyConn loses bytes silently while a wire is cut, as a partition does.
type faultyConn struct {
	net.Conn
	path
}

// NetConn lets the SDK time its replies by the kernel, as on a plain connection.
func (c *faultyConn) NetConn() net.Conn { return c.Conn }

func (c *faultyConn) Write(b []byte) (int, error) {
	if delay := c.out.delay.Load(); delay > 0 {
		c.out.delayed.Add(int64(len(b)))
		time.Sleep(time.Duration(delay))
	}
	if c.out.swallows(c, len(b)) {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *faultyConn) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		if n == 0 || !c.in.swallows(c, n) {
			return n, err
		}
	}
}

// network holds every wire that a fault can touch.
type network struct {
	// clients has a path for each connection to the cluster, whichever node it reaches.
	clients []path
	// peers[a][b] carries what node a sends to node b.
	peers     [][]wire
	listeners []net.Listener
	ports     []*local.Reservation
}

func newNetwork(connections int) *network {
	n := &network{}
	for range connections {
		n.clients = append(n.clients, path{new(wire), new(wire)})
	}
	return n
}

// interpose puts a proxy between every two nodes, which must not be running yet.
func (n *network) interpose(ctx context.Context, nodes []*local.Node) error {
	for range nodes {
		n.peers = append(n.peers, make([]wire, len(nodes)))
	}
	for a, from := range nodes {
		for b, to := range nodes {
			if a == b {
				continue
			}
			listener, err := net.Listen("tcp", local.Loopback(0))
			if err != nil {
				return err
			}
			n.listeners = append(n.listeners, listener)
			from.Args = append(from.Args, "--dial-via", to.Address+"="+listener.Addr().String())
			go proxy(ctx, listener, path{&n.peers[a][b], &n.peers[b][a]}, to.Address)
		}
	}
	return nil
}

// reserve returns a free loopback address that is kept until close.
func (n *network) reserve() (string, error) {
	port, err := local.Reserve("")
	if err != nil {
		return "", err
	}
	n.ports = append(n.ports, port)
	return port.Address, nil
}

func proxy(ctx context.Context, listener net.Listener, p path, target string) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := p.dial(ctx, target)
			if err != nil {
				return
			}
			go relay(near, far)
			relay(far, near)
		}()
	}
}

func relay(to, from net.Conn) {
	// The wrappers hide ReadFrom and WriteTo, which would ignore the buffer.
	_, _ = io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{from}, make([]byte, proxyBuffer)) // Either end may fail; both then close.
	to.Close()
	from.Close()
}

func (n *network) close() {
	for _, l := range n.listeners {
		l.Close()
	}
	for _, p := range n.ports {
		p.Release()
	}
}
