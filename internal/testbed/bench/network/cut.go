package network

import (
	"context"
	"errors"
	"net"
	"sync"
)

var errCutOff = errors.New("the network is cut")

// client holds what it takes to cut one client off.
type client struct {
	mu    sync.Mutex
	cut   bool
	conns []net.Conn
}

func (n *Network) client(number int) *client {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.clients[number] == nil {
		n.clients[number] = new(client)
	}
	return n.clients[number]
}

func (c *client) dial(ctx context.Context, address string) (net.Conn, error) {
	c.mu.Lock()
	cut := c.cut
	c.mu.Unlock()
	if cut {
		return nil, errCutOff
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.cut {
		return nil, errors.Join(errCutOff, conn.Close())
	}
	c.conns = append(c.conns, conn)
	return conn, nil
}

// Cut breaks a client's connections, and lets it make no others until mend.
func (n *Network) Cut(number int) (mend func()) {
	c := n.client(number)
	c.set(true)
	return func() { c.set(false) }
}

func (c *client) set(cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, conn := range c.conns {
		conn.Close()
	}
	c.cut, c.conns = cut, nil
}
