package sdk_test

import (
	"context"
	"net"
	"slices"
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

// fitfulReader is a connection whose reads are late, but for one now and then.
type fitfulReader struct {
	net.Conn
	quickAt time.Time
}

func (r *fitfulReader) Read(b []byte) (int, error) {
	n, err := r.Conn.Read(b)
	// A quick reply is remembered for a little less than this.
	if time.Since(r.quickAt) > 280*time.Millisecond {
		r.quickAt = time.Now()
	} else {
		time.Sleep(2 * time.Millisecond)
	}
	return n, err
}

func TestAQuickCueStillChecksTheEventsOfItsOwnBatch(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	p := c.connect("a", sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		path := &tappedPath{3 * time.Millisecond, make(chan wire.Reply, 1<<14), make(chan wire.Batch, 1<<14)}
		conn, err := path.dial(ctx, addr)
		return &fitfulReader{Conn: conn}, err
	}))
	eventually(t, "a batch with a second frame that checks the first", func() bool {
		for i := range 50 {
			must(t, p.Set(sdk.Int("n", int64(i))))
			time.Sleep(time.Millisecond)
		}
		events := c.events("a")
		for i := 1; i < len(events); i++ {
			first, second := &events[i-1].Measured, &events[i].Measured
			together := first.Arrived == second.Arrived && !events[i].HasState
			if together && first.Checked == 0 && second.Checked != 0 && second.Bounds[0].Hi < first.Bounds[0].Hi {
				return true
			}
		}
		return false
	})
}

func TestOnASlowPathAResendIsAnsweredWithACue(t *testing.T) {
	t.Parallel()
	type connection struct {
		net.Conn
		*tappedPath
	}
	dialled := make(chan connection, 1<<10)
	p := newCluster(t, 1).connect("a", sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		path := &tappedPath{3 * time.Millisecond, make(chan wire.Reply, 1<<12), make(chan wire.Batch, 1<<12)}
		conn, err := path.dial(ctx, addr)
		if err == nil {
			dialled <- connection{conn, path}
		}
		return conn, err
	}))
	save(t, p, 1)
	var all []connection
	eventually(t, "a connection whose first batch is answered with a cue", func() bool {
		for len(dialled) > 0 {
			all = append(all, <-dialled)
		}
		for i, c := range all {
			for len(c.replies) > 0 {
				if m := <-c.replies; m.Echo != 0 {
					// The next connection then has a little to resend, and no backlog.
					save(t, p, 2)
					must(t, p.Set(sdk.Int("n", 3)))
					c.Close()
					all = slices.Delete(all, i, i+1)
					return m.Cue != 0
				}
			}
		}
		return false
	})
}
