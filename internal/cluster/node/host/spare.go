package host

import (
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const (
	// longestCatchUp is the most time that a tick is given for extra steps.
	longestCatchUp = 100 * time.Millisecond
	// longestPatience bounds the wait for a tick that may be lost, since the last may have been slow only for a pause.
	longestPatience = 3 * time.Second
)

// spareTime turns the time in which the machine waits for entries into steps for a
// detector that is behind. At one step a tick, it would catch up no faster than the
// log commits, however idle the cores.
type spareTime struct {
	mu sync.Mutex
	// busy is how long the machine has worked since the last grant.
	busy time.Duration
	// steps were taken by the last tick that left a backlog, in the time took.
	steps entry.Steps
	took  time.Duration
	// each is what a step took when a tick last had extra ones, or 0. A costly rule sits out the others, so they say nothing of it.
	each time.Duration
}

// applied notes an entry that took some time, and the extra steps that were in it.
func (s *spareTime) applied(took time.Duration, tick bool, extra entry.Steps, backlog bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy += took; !backlog {
		s.steps, s.each = 0, 0
	} else if tick {
		s.steps, s.took = 1+extra, max(took, 1)
		if extra > 0 {
			s.each = max(took/time.Duration(s.steps), 1)
		}
	}
}

// grant returns the extra steps for a tick that follows the last after elapsed. They
// grow gradually, since later steps may be dearer.
func (s *spareTime) grant(elapsed time.Duration) entry.Steps {
	s.mu.Lock()
	defer s.mu.Unlock()
	idle := min(elapsed-s.busy, longestCatchUp)
	if s.busy = 0; idle <= 0 || s.steps == 0 {
		return 0
	}
	fit := time.Duration(1)
	if s.each > 0 {
		fit = max(idle/s.each, 1)
	}
	return entry.Steps(min(fit, idle*time.Duration(s.steps)/s.took, 4*time.Duration(s.steps), entry.MaxSteps))
}

// patience is how long a tick may be unapplied before the next follows it, while there is a backlog.
// Ticks that came faster than they are applied would queue without end, ahead of all frames.
func (s *spareTime) patience() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(max(longestTick, 2*s.took), longestPatience)
}
