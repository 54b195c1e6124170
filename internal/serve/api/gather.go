package api

import (
	"net"
	"sync"
)

// mostGathered is the size up to which a copy costs less than another write.
const mostGathered = 2 * writeSize

// Listener is for the http.Server that serves the handler. That server sends a chunk of over 4 KB in three
// writes, each of which is a packet and wakes the reader. These connections can join them.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &gatherer{Conn: conn}, nil
}

type gatherer struct {
	net.Conn
	// held is set while writes are gathered.
	held *[]byte
	// err is the first failure. Nothing may follow bytes that were taken and then lost.
	err error
}

var gathered = sync.Pool{New: func() any { return new([]byte) }}

// gather sends what write writes in one piece, if it is small enough. A nil gatherer only calls write.
func (g *gatherer) gather(write func() error) error {
	if g == nil {
		return write()
	}
	g.held = gathered.Get().(*[]byte)
	err := write()
	g.sendHeld()
	gathered.Put(g.held)
	g.held = nil
	if err != nil {
		return err
	}
	return g.err
}

func (g *gatherer) sendHeld() {
	if len(*g.held) > 0 && g.err == nil {
		_, g.err = g.Conn.Write(*g.held)
	}
	*g.held = (*g.held)[:0]
}

func (g *gatherer) Write(b []byte) (int, error) {
	if g.held != nil && len(*g.held)+len(b) <= mostGathered {
		*g.held = append(*g.held, b...)
		return len(b), nil
	}
	if g.held != nil {
		g.sendHeld()
	}
	if g.err != nil {
		return 0, g.err
	}
	return g.Conn.Write(b)
}

// NetConn returns the connection beneath.
func (g *gatherer) NetConn() net.Conn { return g.Conn }

// CloseWrite is what the server calls before it hangs up on a request that it has not read.
func (g *gatherer) CloseWrite() error {
	if conn, ok := g.Conn.(interface{ CloseWrite() error }); ok {
		return conn.CloseWrite()
	}
	return nil
}
