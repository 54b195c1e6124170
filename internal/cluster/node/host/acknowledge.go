package host

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Saving does not wait for judging. A goroutine of its own takes each entry as it is
// committed, and acknowledges the frames that the ledger is certain of.

// maxJudgeLag is how far the judge may fall behind the log before frames are refused.
// It is less than a read waits for the judge.
const maxJudgeLag = 1500 * time.Millisecond

var judgeBehind = wire.Outcome{Code: wire.Overloaded, Message: "the node is overloaded: its judge is too far behind the saved events"}

// unjudged lists the committed entries that the machine has yet to apply.
type unjudged struct {
	wake chan struct{}
	// since is when the oldest was committed, or 0.
	since atomic.Int64

	mu      sync.Mutex
	entries []committed
	// read counts those that the ledger has taken. follows is the index that comes after
	// the newest, and gap says that some were left out before the next.
	read    int
	follows uint64
	gap     bool
}

type committed struct {
	index    uint64
	data     []byte
	at       time.Duration
	afterGap bool
}

// committed is called under the replica's lock, and before the entry is applied.
func (g *Group) committed(index uint64, data []byte) {
	if !g.Serving() {
		return
	}
	u := &g.unjudged
	u.mu.Lock()
	defer u.mu.Unlock()
	u.gap, u.follows = u.gap || index != u.follows, index+1
	if len(data) == 0 {
		return
	}
	u.entries, u.gap = append(u.entries, committed{index, data, g.now(), u.gap}), false
	u.since.Store(int64(u.entries[0].at))
	select {
	case u.wake <- struct{}{}:
	default:
	}
}

// take returns the next entry for the ledger, unless that is past an index.
func (u *unjudged) take(upTo uint64) (e committed, ok bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.read == len(u.entries) || u.entries[u.read].index > upTo {
		return e, false
	}
	e = u.entries[u.read]
	u.entries[u.read].data = nil
	u.read++
	return e, true
}

// drop forgets the entries up to an index, which must have been taken.
func (u *unjudged) drop(upTo uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for u.read > 0 && u.entries[0].index <= upTo {
		u.entries, u.read = u.entries[1:], u.read-1
	}
	if len(u.entries) == 0 {
		u.since.Store(0)
	} else {
		u.since.Store(int64(u.entries[0].at))
	}
}

// JudgeLag is how long the oldest committed entry has waited for the judge.
func (g *Group) JudgeLag() time.Duration {
	if since := g.unjudged.since.Load(); since != 0 {
		return g.now() - time.Duration(since)
	}
	return 0
}

func (g *Group) acknowledge(ctx context.Context) {
	for {
		select {
		case <-g.unjudged.wake:
		case <-ctx.Done():
			return
		}
		g.readUpTo(math.MaxUint64)
	}
}

func (g *Group) readUpTo(index uint64) {
	for more := true; more; {
		more = g.readNext(index)
	}
}

// readNext gives the ledger one more entry, unless there is none up to an index.
func (g *Group) readNext(upTo uint64) bool {
	g.ledgerMu.Lock()
	defer g.ledgerMu.Unlock()
	e, ok := g.unjudged.take(upTo)
	if !ok {
		return false
	}
	if e.afterGap {
		g.ledger.Forget()
	}
	id, certain := g.ledger.Read(e.index, e.data)
	if id.Origin == g.origin && g.Serving() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.outbox.Committed(id, certain)
	}
	return true
}

// answersEarly spares the ledger a backlog, whose frames it would decode for nothing while time is shortest.
func (g *Group) answersEarly(id entry.ID) bool {
	if id.Origin != g.origin {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.outbox.AllRationed(id)
}

// confirm shows the ledger an entry's outcome. It first reads that far, if the machine was quicker.
func (g *Group) confirm(o *shard.Outcome) {
	g.readUpTo(o.Index)
	g.unjudged.drop(o.Index)
	g.ledgerMu.Lock()
	defer g.ledgerMu.Unlock()
	g.ledger.Confirm(o)
}

// resent reports whether an event is saved already. It waits for the judge only if the ledger cannot tell.
func (g *Group) resent(s event.Stream, seq uint64) bool {
	g.ledgerMu.Lock()
	next := g.ledger.Expects(s, seq)
	g.ledgerMu.Unlock()
	if next {
		return false
	}
	_, saved := g.Machine.WasSaved(s, seq)
	return saved
}
