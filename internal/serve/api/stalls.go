package api

import (
	"container/list"
	"sync"
	"time"
)

const (
	// stallBudget bounds the memory that writes to all readers hold together.
	stallBudget = 128 << 20
	// leastStall spares a crowd of readers who all keep up, but are written to at once.
	leastStall = time.Second
)

// stalls has the writes in progress, oldest first. Past the budget, it drops the readers that have taken longest.
type stalls struct {
	mu     sync.Mutex
	writes list.List
	held   int
}

type stall struct {
	out   *lineStream
	since time.Time
	// holds is 0 once it is dropped.
	holds int
}

// during counts some bytes for as long as a write to a reader takes.
func (s *stalls) during(out *lineStream, holds int, write func() error) error {
	own := &stall{out, time.Now(), holds}
	s.mu.Lock()
	listed := s.writes.PushBack(own)
	for s.held += holds; s.held > stallBudget; {
		oldest := s.writes.Front().Value.(*stall)
		if own.since.Sub(oldest.since) < leastStall {
			break
		}
		_ = oldest.out.control.SetWriteDeadline(own.since) // Not every writer has deadlines.
		s.writes.Remove(s.writes.Front())
		s.held, oldest.holds = s.held-oldest.holds, 0
	}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.writes.Remove(listed)
		s.held -= own.holds
	}()
	return write()
}
