package ingest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

// timedProbes notes when the newest probe left, and counts those that came sooner than they were due.
type timedProbes struct {
	net.Conn
	left, early *atomic.Int64
}

// A node of so large a cluster probes this seldom, unless a batch waits.
const manyNodes, theirProbePause = 100, 50 * time.Millisecond

func (c timedProbes) Write(b []byte) (int, error) {
	now := socktime.Now()
	before := c.left.Swap(now)
	if before != 0 && now-before < int64(theirProbePause) {
		c.early.Add(1)
	}
	return c.Conn.Write(b)
}

func TestABatchWaitsForAProbeThatIsSentForIt(t *testing.T) {
	t.Parallel()
	for _, wrap := range []func(net.Conn) net.Conn{socktime.Wrap, bare} {
		var left, early atomic.Int64
		reference := refclock.New(refclock.Config{Self: "reference"})
		clock := refclock.New(refclock.Config{Self: "node", Source: &refclock.Source{Nearest: refclock.Elsewhere},
			Dial: func(context.Context, string) (net.Conn, error) {
				near, far := net.Pipe()
				go reference.ServeProbes(far)
				return timedProbes{near, &left, &early}, nil
			}})
		clock.SetNodes(manyNodes)
		clock.SetReferences([]string{"reference"})
		go clock.Run(t.Context())
		clock.InformedView()
		server := New(Config{Sink: make(heldSink, 16), Clock: clock})
		go server.Run(t.Context())
		c := dial(t, server, wrap)
		for seq := uint64(1); seq <= 10; seq++ {
			probed, sent := left.Load(), socktime.Now()
			c.send(1, "a", seq)
			receipt := <-c.sink
			// On a starved machine the reference may seem dead, and is not waited for.
			if left.Load() < sent && socktime.Now()-probed < int64(2*theirProbePause) {
				t.Fatalf("batch %d was taken before a probe had followed it", seq)
			}
			receipt.Done(seq, wire.Outcome{})
		}
		if early.Load() == 0 {
			t.Error("every batch waited until a probe was due")
		}
	}
}
