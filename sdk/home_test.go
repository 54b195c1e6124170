package sdk_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/sdk"
)

func (n *node) Suggest(string) string {
	if addr := n.suggested.Load(); addr != nil {
		return *addr
	}
	return ""
}

// crowd gives a node clients that say nothing.
func (n *node) crowd(t *testing.T, clients int64) {
	want := n.server.Stats().Connections + clients
	for range clients {
		conn, err := net.Dial("tcp", n.addr)
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write(wire.Hello{}.Append(nil))
		must(t, err)
	}
	eventually(t, "the crowd", func() bool { return n.server.Stats().Connections >= want-1 })
}

func TestTheSuggestedNodeBecomesHome(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	p := c.connect("a")
	save(t, p, 1)
	better := c.nodes[1-slices.Index(c.nodes, c.nodeOf(p))]
	for _, n := range c.nodes {
		n.crowd(t, 100)
	}
	for _, n := range c.nodes {
		n.suggested.Store(&better.addr)
	}
	eventually(t, "the move", func() bool { return c.nodeOf(p) == better })
	save(t, p, 2)
	better.kill()
	save(t, p, 3)
	better.down.Store(false)
	better.crowd(t, 100)
	eventually(t, "the return", func() bool { return c.nodeOf(p) == better })
	c.wantStates("a", 1, 2, 3)
}

// closeCounter counts the connections that are closed having written only their greeting.
type closeCounter struct {
	net.Conn
	writes atomic.Int64
	unused *atomic.Int64
}

func (c *closeCounter) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func (c *closeCounter) Close() error {
	if c.writes.Load() == 1 {
		c.unused.Add(1)
	}
	return c.Conn.Close()
}

func TestASuggestedNodeWithFarMoreClientsIsDeclined(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	var unused atomic.Int64
	var home atomic.Pointer[string]
	p := c.connect("a", sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		home.CompareAndSwap(nil, &addr)
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return &closeCounter{Conn: conn, unused: &unused}, err
	}))
	save(t, p, 1)
	i := slices.Index(c.addrs, *home.Load())
	own, crowded := c.nodes[i], c.nodes[1-i]
	own.crowd(t, 100)
	crowded.crowd(t, 160)
	before := unused.Load()
	own.suggested.Store(&crowded.addr)
	eventually(t, "a look at the suggested node", func() bool { return unused.Load() > before })
	save(t, p, 2)
	eventually(t, "its own node", func() bool { return c.nodeOf(p) == own })
}
