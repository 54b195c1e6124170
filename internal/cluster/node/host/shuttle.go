package host

import (
	"sync"
	"sync/atomic"
	"time"
)

// Among several shards, each burst of frames is followed by copies from every neighbour, by answers about relays, and
// by the verdicts of each of those. A Raft round costs three syncs and half a dozen packets however little it
// carries, so under load those entries wait for one another. See journal/decisions/shared-rounds.md.

// shuttle proposes entries together, at most once a beat.
type shuttle struct {
	propose func(entries [][]byte) []error
	// beat is a time.Duration. While it is 0, nothing waits.
	beat atomic.Int64

	mu       sync.Mutex
	boarding *trip
	leftAt   time.Time
}

type trip struct {
	entries [][]byte
	errs    []error
	left    chan struct{}
}

// carry returns once the entry is proposed, which is within a beat.
func (s *shuttle) carry(data []byte) error {
	s.mu.Lock()
	if s.boarding == nil {
		s.boarding = &trip{left: make(chan struct{})}
	}
	t, seat, due := s.boarding, len(s.boarding.entries), s.leftAt.Add(time.Duration(s.beat.Load()))
	t.entries = append(t.entries, data)
	s.mu.Unlock()
	if seat == 0 {
		time.Sleep(time.Until(due))
		s.mu.Lock()
		s.boarding, s.leftAt = nil, time.Now()
		s.mu.Unlock()
		t.errs = s.propose(t.entries)
		close(t.left)
	}
	<-t.left
	return t.errs[seat]
}

// SetBeat sets the least time between the rounds that carry neither frames nor ticks.
func (g *Group) SetBeat(d time.Duration) { g.shuttle.beat.Store(int64(d)) }

// Beat is what SetBeat was last given.
func (g *Group) Beat() time.Duration { return time.Duration(g.shuttle.beat.Load()) }
