package sdk_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/sdk"
)

// tappedPath carries one connection, delays what the client sends, and shows the messages both ways.
type tappedPath struct {
	delay   time.Duration
	replies chan wire.Reply
	batches chan wire.Batch
}

// forwarded is a reader that passes on whatever is read from it.
type forwarded struct {
	from, to net.Conn
	delay    time.Duration
}

func (f forwarded) Read(b []byte) (int, error) {
	n, err := f.from.Read(b)
	if err != nil {
		f.to.Close()
		return 0, err
	}
	time.Sleep(f.delay)
	return f.to.Write(b[:n])
}

func (p *tappedPath) dial(ctx context.Context, addr string) (net.Conn, error) {
	far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	near, mid := net.Pipe()
	go func() {
		in := wire.NewReader(forwarded{mid, far, p.delay})
		for _, err := in.Hello(); err == nil; {
			var batch wire.Batch
			batch, err = in.Batch()
			p.batches <- batch
		}
	}()
	go func() {
		for in, m := wire.NewReader(forwarded{far, mid, 0}), (wire.Reply{}); in.Reply(&m) == nil; {
			p.replies <- m
		}
	}()
	return near, nil
}

func TestOnASlowPathEachFlushAnswersACue(t *testing.T) {
	t.Parallel()
	path := &tappedPath{3 * time.Millisecond, make(chan wire.Reply, 1<<14), make(chan wire.Batch, 1<<14)}
	c := newCluster(t, 1)
	save(t, c.connect("a", sdk.WithDialer(path.dial)), 1)
	cuedAt, answered := map[uint32]int64{}, 0
	eventually(t, "ten flushes in a row that followed their cues", func() bool {
		batches := len(path.batches)
		for len(path.replies) > 0 {
			if m := <-path.replies; m.Cue != 0 {
				cuedAt[m.Cue] = m.Left
			}
		}
		for ; batches > 0 && answered < 10; batches-- {
			answered++
			if batch := <-path.batches; cuedAt[batch.Flush] == 0 || batch.Echo < cuedAt[batch.Flush] {
				answered = 0
			}
		}
		return answered == 10
	})
	eventually(t, "a closing measurement", func() bool {
		events := c.events("a")
		return events[len(events)-1].Measured.Checked > events[0].Time
	})
}
