package node

import (
	"cmp"
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// longestRound is how many names end a round in which none repeats.
	longestRound = 4096
	// heldAfter is how long a process must stand still behind a refusal to show that it does not just share a proxy's connection.
	heldAfter = 900 * time.Millisecond
	// longestHold bounds the wait for a dead process that has shared one.
	longestHold = 20 * time.Second
	resendWait  = 10 * time.Second
)

// rota holds the processes for which one HTTP client has saved events, in this round and the last. A round ends when
// some process's turn comes again, so one that has died is soon dropped, and none is while the client is held up.
type rota struct {
	mu         sync.Mutex
	this, last host.Ends
	// heldAt has the first refusal since each was last saved.
	heldAt map[string]time.Time
}

type rotaKey struct{}

// seat is where a connection keeps its client's rota.
type seat = atomic.Pointer[rota]

func connContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(api.ConnContext(ctx, conn), rotaKey{}, new(seat))
}

// clients follows each from a refusal, which closes its connection, to the resend, which begins with the same process.
type clients struct{ refused sync.Map }

// rotaOf returns the rota of a request's client.
func (c *clients) rotaOf(ctx context.Context, frames []event.Frame) *rota {
	s, connected := ctx.Value(rotaKey{}).(*seat)
	if !connected {
		s = new(seat)
	}
	kept, _ := c.refused.Load(frames[0].Stream)
	if earlier, resent := kept.(*seat); resent {
		s.Store(earlier.Load())
	} else if s.Load() == nil {
		s.Store(&rota{this: host.Ends{}, last: host.Ends{}})
	}
	return s.Load()
}

// awaitResend keeps a client's rota for a while.
func (c *clients) awaitResend(r *rota, frames []event.Frame) {
	first, s := frames[0].Stream, new(seat)
	s.Store(r)
	c.refused.Store(first, s)
	time.AfterFunc(resendWait, func() { c.refused.CompareAndDelete(first, s) })
}

// settle notes that a request has had its final answer.
func (c *clients) settle(frames []event.Frame) { c.refused.Delete(frames[0].Stream) }

func (r *rota) saved(frames []event.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	again := func(f event.Frame) bool { return r.this[f.Process].Seq != 0 }
	if len(r.this) >= longestRound || slices.ContainsFunc(frames, again) {
		r.this, r.last = r.last, r.this
		clear(r.this)
	}
	r.this.Add(frames)
	for i := range frames {
		delete(r.heldAt, frames[i].Process)
	}
}

// heldUp returns the processes whose next events may wait behind a refused request, and those of them that are taken to.
// One whose own resend is awaited meanwhile has a sender of its own.
func (c *clients) heldUp(r *rota, refused []event.Frame, why api.Code) (may, do host.Ends) {
	if why != api.CodeDiskFull {
		// A connection proves too little to put off a seal for the length of an outage.
		r = &rota{last: host.Ends{}}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	may, do = maps.Clone(r.last), host.Ends{}
	maps.Copy(may, r.this)
	now, heldAt := time.Now(), map[string]time.Time{}
	for process, end := range may {
		since := cmp.Or(r.heldAt[process], now)
		if _, resends := c.refused.Load(event.Stream{Process: process, Incarnation: end.Incarnation}); resends || now.Sub(since) > longestHold {
			delete(r.this, process)
			delete(r.last, process)
		} else if heldAt[process] = since; now.Sub(since) >= heldAfter {
			do[process] = end
		}
	}
	r.heldAt = heldAt
	may.Add(refused)
	do.Add(refused)
	return may, do
}
