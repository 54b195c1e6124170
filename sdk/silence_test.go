package sdk_test

import (
	"context"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/skewmon/skewmon/sdk"
)

// mutedConn hears nothing while its network is locked.
type mutedConn struct {
	net.Conn
	network *sync.RWMutex
}

func (c mutedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.network.RLock()
	defer c.network.RUnlock()
	return n, err
}

func TestStatusSaysSoWhileEveryNodeIsSilent(t *testing.T) {
	t.Parallel()
	c, network := newCluster(t, 3), new(sync.RWMutex)
	p := c.connect("a", sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return mutedConn{conn, network}, nil
	}))
	save(t, p, 1)
	func() {
		network.Lock()
		defer network.Unlock()
		must(t, p.Set(sdk.Int("n", 2)))
		eventually(t, "trouble that names the node", func() bool {
			s := p.Status()
			return s.Err != nil && s.Node != "" && strings.Contains(s.Err.Error(), s.Node)
		})
	}()
	must(t, flush(p))
	eventually(t, "no trouble", func() bool { return p.Status().Err == nil })
	c.wantStates("a", 1, 2)
}
