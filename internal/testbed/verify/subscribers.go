package verify

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	// maxUnchecked is how many verdicts may wait for the checker.
	maxUnchecked = 1 << 20
	// ledgerSize is how many of a predicate's verdicts are remembered.
	ledgerSize = 1 << 16
	// subscriberPatience is generous, so that a busy machine does not look like a failure.
	subscriberPatience = 500 * time.Millisecond
	bookmarkEvery      = 3 * time.Second
)

// feed is the main subscriber: it takes every verdict, for the checker.
type feed struct {
	mu       sync.Mutex
	arrivals []arrival
}

func (f *feed) follow(ctx context.Context, c *client.Client, rules []string, found *findings) {
	err := c.Verdicts(ctx, client.Query{Follow: true, Rules: rules, Status: "all", Patience: subscriberPatience}, func(line []byte) error {
		if f.add(arrival{line: bytes.Clone(line), at: towers.Now()}) > maxUnchecked {
			ctxtime.Sleep(ctx, roundEvery)
		}
		return nil
	})
	if ctx.Err() == nil {
		found.broken(P4, "a subscriber that kept up was turned away: %v", err)
	}
}

func (f *feed) add(a arrival) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.arrivals = append(f.arrivals, a)
	return len(f.arrivals)
}

func (f *feed) take() []arrival {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := f.arrivals
	f.arrivals = make([]arrival, 0, len(taken))
	return taken
}

// ledger holds a digest of each of a predicate's recent verdicts, from whichever
// subscriber saw it first. All must see the same ones, on any node, at any time.
type ledger struct {
	mu      sync.Mutex
	digests [ledgerSize]uint32
	count   int
}

// agrees enters the verdict that a subscriber got as the predicate's nth.
func (l *ledger) agrees(n int, v *verdict.Verdict) bool {
	digest := crc32.ChecksumIEEE(jsonl.AppendVerdict(nil, v, ""))
	l.mu.Lock()
	defer l.mu.Unlock()
	if n == l.count {
		l.digests[n%ledgerSize] = digest
		l.count++
	}
	return n < l.count-ledgerSize || l.digests[n%ledgerSize] == digest
}

func (l *ledger) length() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.count
}

// bookmark is a place in a follower's stream: a cursor, and how many verdicts
// of each predicate lie before it.
type bookmark struct {
	cursor string
	// from is that of the cursor's verdict.
	from   int64
	counts map[*ledger]int
}

// follower is a subscriber to a few processes, which stalls, moves between
// nodes, and goes back to read again what it has already seen.
type follower struct {
	run   *run
	names []string
	// stalled makes it stop reading, and moves asks it to change node.
	stalled atomic.Bool
	moves   chan struct{}
	// read counts its verdicts. Once expired, it has lost its place for good.
	read    atomic.Int64
	expired atomic.Bool

	mu sync.Mutex
	// older and newer are the places of its last two bookmarks.
	place, newer, older bookmark
	marked              time.Time
}

func (r *run) newFollower(processes ...int) *follower {
	f := &follower{run: r, names: r.workload.namesOf(processes), moves: make(chan struct{}, 1), place: bookmark{counts: map[*ledger]int{}}}
	for _, p := range r.checker.predicates {
		for _, m := range processes {
			if p.members[0] == m || p.members[1] == m {
				if p.ledger == nil {
					p.ledger = new(ledger)
				}
				f.place.counts[p.ledger] = 0
			}
		}
	}
	f.newer, f.older = f.place.clone(), f.place.clone()
	return f
}

func (b bookmark) clone() bookmark { return bookmark{b.cursor, b.from, maps.Clone(b.counts)} }

func (f *follower) follow(ctx context.Context, node int) {
	for ; ctx.Err() == nil; node++ {
		err := f.readUntilMoved(ctx, f.run.client(node))
		if refusal, ok := errors.AsType[*api.Error](err); ok {
			if f.expired.Store(true); refusal.Code != api.CodeExpired || !f.run.mayHaveExpired(ctx, f.place.from) {
				f.run.findings.broken(P4, "a subscriber could not resume after cursor %s: %v", f.place.cursor, err)
			}
			return
		}
		f.mu.Lock()
		f.place, f.newer = f.older.clone(), f.older.clone()
		f.mu.Unlock()
	}
}

func (f *follower) readUntilMoved(ctx context.Context, c *client.Client) error {
	defer c.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-f.moves:
			cancel()
		case <-ctx.Done():
		}
	}()
	query := client.Query{After: f.place.cursor, Follow: true, Status: "all", Processes: f.names, Patience: subscriberPatience}
	return c.Verdicts(ctx, query, func(line []byte) error {
		for f.stalled.Load() && ctx.Err() == nil {
			ctxtime.Sleep(ctx, pollEvery)
		}
		f.take(line)
		return nil
	})
}

func (f *follower) take(line []byte) {
	v, cursor, err := jsonl.ParseVerdict(line)
	if err != nil {
		f.run.findings.broken(P4, "unreadable verdict (%v): %s", err, line)
		return
	}
	f.read.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := f.run.checker.byKey[predicateKey(v.Rule, v.Processes)]; p != nil {
		if n, followed := f.place.counts[p.ledger]; followed {
			p.enter(n, v, line)
			f.place.counts[p.ledger]++
		}
	}
	if f.place.cursor, f.place.from = cursor, v.From; time.Since(f.marked) > bookmarkEvery {
		f.older, f.newer, f.marked = f.newer, f.place.clone(), time.Now()
	}
}

// enter compares a subscriber's nth verdict with what the others got.
func (p *predicate) enter(n int, v *verdict.Verdict, line []byte) {
	if !p.ledger.agrees(n, v) {
		p.findings.broken(P4, "subscribers disagree about verdict %d of %s; one got %s", n, p.key, line)
	}
}

// catchUp waits until the follower has seen all that any subscriber has seen so far.
func (f *follower) catchUp(ctx context.Context) bool {
	f.mu.Lock()
	goal := f.place.clone().counts
	f.mu.Unlock()
	for l := range goal {
		goal[l] = l.length()
	}
	return waitFor(ctx, recoveryLimit, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		maps.DeleteFunc(goal, func(l *ledger, n int) bool { return f.place.counts[l] >= n })
		return len(goal) == 0 || f.expired.Load()
	})
}
