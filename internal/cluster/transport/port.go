// Package transport carries a node's traffic over one TCP port.
//
// A Port sorts each incoming connection by its first byte, after TLS if that is
// on: a letter starts HTTP, peerMark starts a peer's hello, and anything else is
// the SDK. A peer's hello names a service, such as Raft messages or clock
// probes. Every connection belongs to the side that dialled it and carries only
// that side's messages or requests, so a proxy can cut one direction.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	// tlsMark is the first byte of a TLS handshake.
	tlsMark = 0x16
	// greetTimeout bounds how long a connection may take to say what it is.
	greetTimeout = 10 * time.Second
	// maxGreeting bounds the connections that have not yet said so.
	maxGreeting = 4096
	// acceptPause follows a failed accept, as when descriptors run out.
	acceptPause = 50 * time.Millisecond
)

// Config describes one node's end of the network.
type Config struct {
	// Self is the address at which peers reach this node.
	Self string
	// ServerTLS and PeerTLS are both nil for plain TCP, which has no use for IsPeer.
	ServerTLS, PeerTLS *tls.Config
	IsPeer             func(*tls.ConnectionState) bool
	// Via maps a peer's address to another to dial in its place.
	Via map[string]string
	// Wrap, if set, adapts each TCP connection before anything is read from it.
	Wrap func(net.Conn) net.Conn
	Log  *slog.Logger
}

// Port accepts and dials a node's connections.
type Port struct {
	cfg       Config
	listener  net.Listener
	http, sdk *inbox

	mu       sync.Mutex
	services map[string]*inbox
	// cluster is the cluster's identity, or 0 while it is unknown. unchecked holds
	// the peers' connections that were greeted until then.
	cluster   uint64
	unchecked []net.Conn
	// callers are the nodes of some cluster that have dialled this one until then.
	callers []string
}

// NewPort takes over the listener. Nothing is accepted until Run.
func NewPort(listener net.Listener, cfg Config) *Port {
	if cfg.Wrap == nil {
		cfg.Wrap = func(conn net.Conn) net.Conn { return conn }
	}
	addr := listener.Addr()
	return &Port{cfg: cfg, listener: listener, http: newInbox(addr), sdk: newInbox(addr), services: map[string]*inbox{}}
}

// HTTP yields the connections that speak HTTP.
func (p *Port) HTTP() net.Listener { return p.http }

// SDK yields the SDK's connections. Without TLS they are as Wrap returned them.
func (p *Port) SDK() net.Listener { return p.sdk }

// Service yields the connections on which peers asked for the named service.
func (p *Port) Service(name string) net.Listener {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.services[name] == nil {
		p.services[name] = newInbox(p.listener.Addr())
	}
	return p.services[name]
}

func (p *Port) offered(name string) *inbox {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.services[name]
}

// Run accepts connections until ctx ends, and then closes every listener.
func (p *Port) Run(ctx context.Context) {
	greeting := make(chan struct{}, maxGreeting)
	Serve(ctx, p.listener, func(conn net.Conn) (keep bool) {
		select {
		case greeting <- struct{}{}:
			defer func() { <-greeting }()
		default:
			return false
		}
		err := p.sort(conn)
		if err != nil {
			p.cfg.Log.Debug("dropped a connection", "from", conn.RemoteAddr(), "error", err)
		}
		return err == nil
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, in := range p.services {
		in.shut()
	}
	p.http.shut()
	p.sdk.shut()
}

// Serve calls handle on its own goroutine for each connection until ctx ends,
// and waits for those calls. A connection is closed when ctx ends during its
// call, or after the call unless handle keeps it.
func Serve(ctx context.Context, listener net.Listener, handle func(net.Conn) (keep bool)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		handlers.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if !handle(conn) {
				_ = conn.Close()
			}
		})
	}
}

// sort hands a new connection to the listener that it belongs to.
func (p *Port) sort(raw net.Conn) error {
	if err := raw.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return err
	}
	conn := p.cfg.Wrap(raw)
	first, peeked, err := peekSocket(raw)
	if !peeked {
		conn, first, err = peek(conn)
	}
	if err != nil {
		return err
	}
	secure := p.cfg.ServerTLS != nil
	switch {
	case secure && first == tlsMark:
		if conn, first, err = peek(tls.Server(conn, p.cfg.ServerTLS)); err != nil {
			return err
		}
	case secure:
		return refusePlain(conn, first)
	case first == tlsMark:
		return errors.New("it speaks TLS, which this node does not")
	}
	to := p.sdk
	if isLetter(first) {
		to = p.http
	} else if first == peerMark {
		if to, err = p.answerHello(conn); err != nil {
			return err
		}
	}
	if err := raw.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return to.put(conn)
}

// refusePlain tells a client without TLS why it is turned away.
func refusePlain(conn net.Conn, first byte) error {
	const why = "this node requires TLS"
	// Closing with a request unread would reset the connection and lose the answer.
	_, _ = conn.Read(make([]byte, 8<<10))
	if isLetter(first) {
		_, _ = fmt.Fprintf(conn, "HTTP/1.0 400 Bad Request\r\n\r\n%s: use https://\n", why)
	} else if first == peerMark {
		_ = writeLine(conn, welcome{Refusal: why})
	}
	return errors.New(why)
}

func isLetter(c byte) bool { return 'A' <= c && c <= 'Z' || 'a' <= c && c <= 'z' }

// inbox is a listener that the Port feeds.
type inbox struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	shut   func()
}

func newInbox(addr net.Addr) *inbox {
	closed := make(chan struct{})
	return &inbox{addr, make(chan net.Conn), closed, sync.OnceFunc(func() { close(closed) })}
}

func (in *inbox) put(conn net.Conn) error {
	select {
	case in.conns <- conn:
		return nil
	case <-in.closed:
		return net.ErrClosed
	case <-time.After(greetTimeout):
		return errors.New("nothing accepted it")
	}
}

func (in *inbox) Accept() (net.Conn, error) {
	select {
	case conn := <-in.conns:
		return conn, nil
	case <-in.closed:
		return nil, net.ErrClosed
	}
}

func (in *inbox) Close() error {
	in.shut()
	return nil
}

func (in *inbox) Addr() net.Addr { return in.addr }
