package sdk_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

// slowLink carries all its connections' packets in turn, behind buffers that take any write at once.
type slowLink struct {
	up   atomic.Bool
	wire sync.Mutex
}

func (l *slowLink) dial(ctx context.Context, addr string) (net.Conn, error) {
	const packet, packetTime = 1460, 12 * time.Millisecond
	if !l.up.Load() {
		return nil, errors.New("cut off")
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	near, mid := net.Pipe()
	packets := make(chan []byte, 1<<12)
	go func() {
		defer close(packets)
		defer far.Close()
		for {
			b := make([]byte, packet)
			n, err := mid.Read(b)
			if err != nil {
				return
			}
			packets <- b[:n]
		}
	}()
	go func() {
		for b := range packets {
			l.wire.Lock()
			time.Sleep(packetTime * time.Duration(len(b)) / packet)
			l.wire.Unlock()
			if _, err := far.Write(b); err != nil {
				return
			}
		}
	}()
	go func() {
		_, _ = io.Copy(mid, far)
		mid.Close()
	}()
	return near, nil
}

func TestABacklogIsWorkedOffOverASlowLink(t *testing.T) {
	t.Parallel()
	c, link := newCluster(t, 3), new(slowLink)
	p := c.connect("a", sdk.WithDialer(link.dial))
	for _, n := range upTo(300) {
		must(t, p.Set(sdk.Int("n", n), sdk.String("text", strings.Repeat("x", 1000))))
	}
	link.up.Store(true)
	must(t, flush(p))
	c.wantStates("a", upTo(300)...)
}
