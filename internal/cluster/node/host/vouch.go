package host

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/store/shard"
)

// A verdict cannot be called back, so one leaves a replica only once another has reached the same. Each replica
// tells the others its digest whenever it has new verdicts. If that is lost, the next comparison makes up for it.

// mostUnmatched bounds the digests that wait for a replica which is behind.
const mostUnmatched = 4096

// vouching knows how many verdicts are confirmed.
type vouching struct {
	confirmed atomic.Uint64
	// told belongs to the goroutine that applies entries.
	told shard.Digest

	mu sync.Mutex
	// unmatched holds the digests of more verdicts than are confirmed, in order.
	unmatched []sighting
	waiting   map[chan<- struct{}]bool
}

type sighting struct {
	shard.Digest
	own bool
}

func (s sighting) compare(other sighting) int {
	return cmp.Or(cmp.Compare(s.Verdicts, other.Verdicts), cmp.Compare(s.Sum, other.Sum), cmp.Compare(s.Judge, other.Judge))
}

// see confirms a digest's verdicts once both this replica and another have had it.
func (v *vouching) see(s sighting) {
	v.mu.Lock()
	defer v.mu.Unlock()
	switch i, seen := slices.BinarySearchFunc(v.unmatched, s, sighting.compare); {
	case s.Verdicts <= v.confirmed.Load():
	case !seen:
		v.unmatched = slices.Insert(v.unmatched, i, s)
		v.thin()
	case v.unmatched[i].own != s.own:
		v.unmatched = v.unmatched[i+1:]
		v.confirmed.Store(s.Verdicts)
		for wake := range v.waiting {
			signal(wake)
		}
		clear(v.waiting)
	}
}

// thin keeps every other digest, and the newest. A replica that is far behind then confirms in longer steps.
func (v *vouching) thin() {
	if len(v.unmatched) <= mostUnmatched {
		return
	}
	kept := v.unmatched[:0]
	for i := 0; i < len(v.unmatched); i += 2 {
		kept = append(kept, v.unmatched[i])
	}
	v.unmatched = kept
}

// forget is for a machine that closes, since it may open again with other verdicts.
func (v *vouching) forget() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.confirmed.Store(0)
	v.unmatched, v.told = nil, shard.Digest{}
}

func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// tell follows each entry.
func (g *Group) tell() {
	v, own := &g.vouching, g.Answer(Question{Index: math.MaxUint64}).Digest
	if own.Verdicts != v.told.Verdicts {
		v.told = own
		v.see(sighting{own, true})
		if g.cfg.Tell != nil {
			g.cfg.Tell(own)
		}
	}
	if own.Verdicts > g.Confirmed() && (g.cfg.Alone == nil || g.cfg.Alone()) {
		g.Told(own)
	}
}

// Told takes the digest of another of the shard's replicas.
func (g *Group) Told(theirs shard.Digest) { g.vouching.see(sighting{Digest: theirs}) }

// Confirmed returns the ordinal up to which verdicts may be given out. It holds for those
// that are read before the Epoch, taken before this call, has changed.
func (g *Group) Confirmed() uint64 { return g.vouching.confirmed.Load() }

// WakeBeyond sends a token once more than so many verdicts are confirmed. The channel must have a buffer.
func (g *Group) WakeBeyond(confirmed uint64, wake chan<- struct{}) {
	v := &g.vouching
	v.mu.Lock()
	defer v.mu.Unlock()
	if g.Confirmed() > confirmed {
		signal(wake)
		return
	}
	if v.waiting == nil {
		v.waiting = map[chan<- struct{}]bool{}
	}
	v.waiting[wake] = true
}

// StopWaking undoes WakeBeyond.
func (g *Group) StopWaking(wake chan<- struct{}) {
	g.vouching.mu.Lock()
	defer g.vouching.mu.Unlock()
	delete(g.vouching.waiting, wake)
}

// AwaitConfirmed returns once the verdict with an ordinal is confirmed, or ctx ends.
func (g *Group) AwaitConfirmed(ctx context.Context, ordinal uint64) error {
	wake := make(chan struct{}, 1)
	defer g.StopWaking(wake)
	for confirmed := g.Confirmed(); confirmed < ordinal; confirmed = g.Confirmed() {
		g.WakeBeyond(confirmed, wake)
		select {
		case <-wake:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
