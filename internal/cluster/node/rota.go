package node

import (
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
	resendWait   = 10 * time.Second
)

// rota holds the processes for which one HTTP client has saved events, in this round and the last. A round ends when
// some process's turn comes again, so one that has died is soon dropped, and none is while the client is held up.
type rota struct {
	mu         sync.Mutex
	this, last host.Ends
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
	kept, _ := c.refused.LoadAndDelete(frames[0].Stream)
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

func (r *rota) saved(frames []event.Frame) {
	r.mu.Lock()
	defer r.mu.Unlock()
	again := func(f event.Frame) bool { return r.this[f.Process].Seq != 0 }
	if len(r.this) >= longestRound || slices.ContainsFunc(frames, again) {
		r.this, r.last = r.last, r.this
		clear(r.this)
	}
	r.this.Add(frames)
}

// heldUp returns the processes whose next events may wait behind a refused request.
func (r *rota) heldUp(refused []event.Frame) host.Ends {
	r.mu.Lock()
	defer r.mu.Unlock()
	ends := maps.Clone(r.last)
	maps.Copy(ends, r.this)
	ends.Add(refused)
	return ends
}
