package node_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/sdk"
)

// deafConn drops what it reads once deaf is set.
type deafConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

func TestAFirstFrameThatExpiredUnacknowledgedIsSavedOnce(t *testing.T) {
	t.Parallel()
	m := withShortHistory(t)
	var deaf, cut atomic.Bool
	var first net.Conn
	p, err := sdk.Connect([]string{m.config.Address}, "x", sdk.WithIncarnation(2), sdk.WithHeartbeat(time.Hour),
		sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if cut.Load() {
				return nil, errors.New("cut off")
			}
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil || deaf.Load() {
				return conn, err
			}
			first = conn
			return deafConn{conn, &deaf}, nil
		}))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Abandon()
	await.Until(t, "a connection", func() bool { return p.Status().Node != "" })
	cut.Store(true)
	deaf.Store(true)
	if err := p.Set(sdk.Int("channel", 1)); err != nil {
		t.Fatal(err)
	}
	await.Until(t, "the state to be saved", func() bool { n, _ := m.readEvents("process=x"); return n > 0 })
	first.Close()
	m.expireWithRun3()
	// This run does not end, since the name would then be forgotten within a second, and its hashes with it.
	m.send(event("x", 1, 1e12, `"incarnation":4`))
	cut.Store(false)
	await.Until(t, "an answer", func() bool { return p.Status().Saved > 0 })
	if got := p.Status().Incarnation; got != 2 {
		t.Errorf("the state was saved again in incarnation %d", got)
	}
}
