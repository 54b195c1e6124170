package transport

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/dialtime"
)

const (
	callService = "call"
	// MaxCallTime bounds the work that one call may cause.
	MaxCallTime = 10 * time.Second
	// maxIdle bounds the connections kept for later calls to one peer.
	maxIdle = 64
)

// Calls makes and answers requests between peers. Each call has a connection to
// itself, so that a slow or cancelled one holds up no other.
type Calls struct {
	port     *Port
	listener net.Listener
	// local holds a func(context.Context, Request) (Reply, error) for each
	// method, and remote the same with its decoding and encoding.
	local  map[string]any
	remote map[string]func(context.Context, *line) error

	mu   sync.Mutex
	idle map[string][]*line
}

// line is a connection that carries one call at a time.
type line struct {
	net.Conn
	in     *gob.Decoder
	out    *gob.Encoder
	unsent *bufio.Writer
}

func newLine(conn net.Conn) *line {
	unsent := bufio.NewWriterSize(conn, 16<<10)
	return &line{conn, gob.NewDecoder(conn), gob.NewEncoder(unsent), unsent}
}

// send writes some values at once, since each write takes a packet.
func (l *line) send(values ...any) error {
	for _, v := range values {
		if err := l.out.Encode(v); err != nil {
			return err
		}
	}
	return l.unsent.Flush()
}

// NewCalls offers the call service. Every Handle must come before Run.
func (p *Port) NewCalls() *Calls {
	return &Calls{
		port: p, listener: p.Service(callService),
		local: map[string]any{}, remote: map[string]func(context.Context, *line) error{}, idle: map[string][]*line{},
	}
}

// Run answers calls until ctx ends.
func (c *Calls) Run(ctx context.Context) {
	Serve(ctx, c.listener, func(conn net.Conn) bool {
		for l := newLine(conn); ; {
			var method string
			if l.in.Decode(&method) != nil || c.remote[method] == nil || c.remote[method](ctx, l) != nil {
				return false
			}
		}
	})
	c.Close()
}

// NewCaller makes calls for a node that has no port open. cfg needs a Wrap.
func NewCaller(cfg Config, cluster uint64) *Calls {
	return &Calls{port: &Port{cfg: cfg, cluster: cluster}, idle: map[string][]*line{}}
}

// Close drops the connections that are kept for later calls. Run does so as it ends.
func (c *Calls) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for addr := range c.idle {
		c.closeIdle(addr)
	}
	c.idle = nil
}

// Method names a kind of call. Both types must suit encoding/gob.
type Method[Request, Reply any] string

// RemoteError is the text of an error that a peer's handler returned.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

type answer[Reply any] struct {
	Reply Reply
	Err   RemoteError
}

// Handle sets what answers the method.
func (m Method[Request, Reply]) Handle(c *Calls, handle func(context.Context, Request) (Reply, error)) {
	c.local[string(m)] = handle
	c.remote[string(m)] = func(ctx context.Context, l *line) error {
		var request Request
		if err := l.in.Decode(&request); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, MaxCallTime)
		defer cancel()
		reply, err := handle(ctx, request)
		if err != nil {
			return l.send(answer[Reply]{Err: RemoteError(err.Error())})
		}
		return l.send(answer[Reply]{Reply: reply})
	}
}

// Call asks the node at addr. A call to this node itself is a plain function call.
func (m Method[Request, Reply]) Call(ctx context.Context, c *Calls, addr string, request Request) (Reply, error) {
	// Loops count on a call to fail once their context has ended, whichever node they ask.
	if ctx.Err() != nil {
		return *new(Reply), fmt.Errorf("peer %s: %w", addr, context.Cause(ctx))
	}
	if handle, ok := c.local[string(m)].(func(context.Context, Request) (Reply, error)); ok && addr == c.port.cfg.Self {
		return handle(ctx, request)
	}
	var a answer[Reply]
	l, err := c.take(ctx, addr)
	if err != nil {
		return a.Reply, err
	}
	stop := context.AfterFunc(ctx, func() { _ = l.Close() })
	if err = l.send(string(m), request); err == nil {
		err = l.in.Decode(&a)
	}
	if !stop() {
		return a.Reply, fmt.Errorf("peer %s: %w", addr, context.Cause(ctx))
	}
	c.release(addr, l, err == nil)
	if err != nil {
		return a.Reply, fmt.Errorf("peer %s: %w", addr, err)
	}
	if a.Err != "" {
		return a.Reply, a.Err
	}
	return a.Reply, nil
}

func (c *Calls) take(ctx context.Context, addr string) (*line, error) {
	c.mu.Lock()
	if idle := c.idle[addr]; len(idle) > 0 {
		defer c.mu.Unlock()
		c.idle[addr] = idle[:len(idle)-1]
		return idle[len(idle)-1], nil
	}
	c.mu.Unlock()
	return c.dial(ctx, addr)
}

// dial goes on for the sake of later calls if its caller gives up during the lookup, which may outlast every caller.
func (c *Calls) dial(ctx context.Context, addr string) (*line, error) {
	dialing, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	dialing, timer := dialtime.AfterFunc(dialing, dialTimeout, context.DeadlineExceeded, cancel)
	opened, failed := make(chan *line), make(chan error, 1)
	go func() {
		defer cancel(nil)
		defer timer.Stop()
		conn, err := c.port.Dial(dialing, addr, callService)
		if err != nil {
			failed <- err
			return
		}
		l := newLine(conn)
		select {
		case opened <- l:
		case <-ctx.Done():
			c.release(addr, l, true)
		}
	}()
	select {
	case l := <-opened:
		return l, nil
	case err := <-failed:
		return nil, err
	case <-ctx.Done():
		if !timer.LookingUp() {
			cancel(nil)
		}
		return nil, fmt.Errorf("peer %s: %w", addr, context.Cause(ctx))
	}
}

// release keeps a healthy line for the next call. A broken one suggests that
// the peer restarted, so the other lines to it go too.
func (c *Calls) release(addr string, l *line, healthy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if healthy && c.idle != nil && len(c.idle[addr]) < maxIdle {
		c.idle[addr] = append(c.idle[addr], l)
		return
	}
	_ = l.Close()
	if !healthy {
		c.closeIdle(addr)
	}
}

func (c *Calls) closeIdle(addr string) {
	for _, l := range c.idle[addr] {
		_ = l.Close()
	}
	delete(c.idle, addr)
}
