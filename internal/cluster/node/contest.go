package node

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A name is contested while a process that lost it lives on. The SDK and the Python
// client say so. Any other sender shows it by an event of the present, or by sending on after it was refused.

const (
	// contestFor is how long one sign of life keeps a name contested, and renewEvery
	// how often more signs are passed on.
	contestFor = 2 * time.Second
	renewEvery = 400 * time.Millisecond
	// spreadEvery is the least time between the entries that signs cause in a shard.
	spreadEvery = 20 * time.Millisecond
	// inFlightFor is how long after one request of a dead process another may still arrive.
	inFlightFor = 500 * time.Millisecond
	// longestFirstPause bounds the pace that is guessed from one request.
	longestFirstPause = 4 * time.Second
	// rivalMemory is how long a node remembers its last sign of a rival.
	rivalMemory = 30 * time.Second
	// maxRivals bounds that memory, and contestsAtOnce an entry.
	maxRivals      = 100_000
	contestsAtOnce = 1000
)

var contestCall = shardCall[[]entry.Contest, none]{"contest", slowWait}

// rivals are the incarnations that have lost their names and were lately heard from.
type rivals struct {
	wake chan struct{}

	mu    sync.Mutex
	known map[event.Stream]*rival
	due   []entry.Contest
}

type rival struct {
	// first and last are when it was heard, and renewed when the shards were last told.
	first, last, renewed time.Time
}

func newRivals() *rivals {
	return &rivals{wake: make(chan struct{}, 1), known: map[event.Stream]*rival{}}
}

// hear notes a sign of a rival: its own word that it lives, or else a refused request. One that may
// be a dead process's counts only if it is well after the first. It reports whether the sign begins a contest.
func (r *rivals) hear(sign host.Rival, declared bool, now time.Time) (begins bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := sign.Stream
	v := r.known[s]
	if v == nil {
		v = &rival{first: now, last: now.Add(-min(sign.Pause, longestFirstPause))}
		if len(r.known) >= maxRivals {
			return false
		}
		r.known[s] = v
	}
	lasting := contestFor
	if !declared {
		// It sends at its own pace, and nothing must be clear in between.
		lasting = max(lasting, 2*now.Sub(v.last))
	}
	v.last = now
	if !declared && !sign.Lives && now.Sub(v.first) < inFlightFor || now.Sub(v.renewed) < renewEvery {
		return false
	}
	begins = v.renewed.IsZero()
	v.renewed, r.due = now, append(r.due, entry.Contest{Process: s.Process, For: lasting})
	select {
	case r.wake <- struct{}{}:
	default:
	}
	return begins
}

func (r *rivals) takeDue() (due []entry.Contest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due, r.due = r.due, nil
	return due
}

func (r *rivals) forgetOld(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.known, func(_ event.Stream, v *rival) bool { return now.Sub(v.last) > rivalMemory })
}

func (n *Node) hearRival(sign host.Rival, declared bool) {
	if n.rivals.hear(sign, declared, time.Now()) {
		n.cfg.Log.Warn("two live processes hold one name, so nothing about it is clear until one stops", "process", sign.Process)
	}
}

// Superseded implements ingest.Arbiter.
func (s sink) Superseded(stream event.Stream) { s.n.hearRival(host.Rival{Stream: stream}, true) }

// postSuperseded is how an HTTP sender says that it has lost its name and lives on.
func (n *Node) postSuperseded(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.QuorumTimeout)
	defer cancel()
	at, _, err := n.locate(ctx, w, r)
	if err == nil {
		n.hearRival(host.Rival{Stream: event.Stream{Process: at.Process}}, true)
		api.ListNodes(w, n)
		api.WriteJSON(w, at)
	}
	return err
}

// spreadContests passes the signs on to every shard. It waits for none, since
// one without a quorum must not let the others' contests lapse.
func (n *Node) spreadContests(ctx context.Context) {
	for sweeps := time.Tick(rivalMemory / 8); ctxtime.Sleep(ctx, spreadEvery); {
		select {
		case <-n.rivals.wake:
		case now := <-sweeps:
			n.rivals.forgetOld(now)
		case <-ctx.Done():
		}
		for contests := range slices.Chunk(n.rivals.takeDue(), contestsAtOnce) {
			for shard := range n.view.Load().held {
				n.tasks.Go(func() {
					ctx, cancel := context.WithTimeout(ctx, contestFor)
					defer cancel()
					_, _ = contestCall.insist(ctx, n, shard, contests) // The next sign tries again.
				})
			}
		}
	}
}

func (h *held) contest(ctx context.Context, contests []entry.Contest) (none, error) {
	here := slices.DeleteFunc(slices.Clone(contests), func(c entry.Contest) bool {
		_, known := h.Machine.Process(c.Process)
		return !known
	})
	if len(here) == 0 {
		return false, nil
	}
	return false, h.Commit(ctx, h.Build(func(b *entry.Builder) {
		for _, c := range here {
			b.Contest(c)
		}
	}), func(*shard.Outcome) {})
}
