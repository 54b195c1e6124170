package node

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// distantListener's connections deliver what they write late, and in order.
type distantListener struct {
	net.Listener
	delay time.Duration
}

func (l distantListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil || l.delay == 0 {
		return conn, err
	}
	return &distantConn{Conn: conn, delay: l.delay}, nil
}

type distantConn struct {
	net.Conn
	delay  time.Duration
	mu     sync.Mutex
	queued [][]byte
}

func (c *distantConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queued = append(c.queued, slices.Clone(b))
	time.AfterFunc(c.delay, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		_, _ = c.Conn.Write(c.queued[0]) // The reader sees any failure.
		c.queued = c.queued[1:]
	})
	return len(b), nil
}

func portAt(t *testing.T, delay time.Duration) (*transport.Port, string) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	address := listener.Addr().String()
	port := transport.NewPort(distantListener{listener, delay}, transport.Config{Self: address, Log: slog.New(slog.DiscardHandler)})
	port.SetCluster(1)
	return port, address
}

// A check that begins sooner is cancelled with nearly every call, and takes its connection with it.
func TestAFarReplicaIsCheckedOnOnlyOnceItCouldHaveAnswered(t *testing.T) {
	t.Parallel()
	const delay = 300 * time.Millisecond
	near, self := portAt(t, 0)
	far, address := portAt(t, delay)
	hangs, checked, served := shardCall[none, none]{"hangs", time.Minute}, make(chan time.Time, 1), far.NewCalls()
	soundCall.method.Handle(served, func(context.Context, addressed[none]) (answered[none], error) {
		select {
		case checked <- time.Now():
		default:
		}
		return answered[none]{}, nil
	})
	hangs.method.Handle(served, func(ctx context.Context, _ addressed[none]) (answered[none], error) {
		<-ctx.Done()
		return answered[none]{}, ctx.Err()
	})
	n, p := &Node{calls: near.NewCalls()}, &peer{address: address, link: near.NewLink(address, "test")}
	n.view.Store(&view{roster: placement.Found(1, []string{self}, 1)})
	go transport.Serve(t.Context(), far.Service("test"), func(conn net.Conn) bool {
		_ = transport.Receive(conn, func([]byte) {}, func([]byte) {})
		return false
	})
	go far.Run(t.Context())
	go served.Run(t.Context())
	go near.Run(t.Context())
	go p.link.Run(t.Context(), func() {})

	var travel, waited time.Duration
	await.Until(t, "a check on a call that hangs", func() bool {
		ctx, cancel := p.link.WhileLively(t.Context()) // This measures the link.
		defer cancel()
		if travel = p.travel(); travel < 4*delay {
			return false
		}
		began, ended := time.Now(), make(chan struct{})
		go func() {
			defer close(ended)
			_, _ = hangs.attempt(ctx, n, p, addressed[none]{})
		}()
		select {
		case at := <-checked:
			waited, travel = at.Sub(began), min(travel, p.travel())
			return waited > 0
		case <-ended:
			// A busy machine has made the peer seem quiet.
			return false
		}
	})
	if waited < travel {
		t.Errorf("it was checked on after %v, and an answer may take %v", waited, travel)
	}
}
