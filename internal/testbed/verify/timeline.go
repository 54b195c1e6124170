package verify

import (
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	// promisedDelay is how long P3 allows once everyone involved is reachable.
	promisedDelay = int64(10 * time.Second)
	// aftermath is how far from a fault its effects on verdicts may reach.
	aftermath = int64(15 * time.Second)
	// everyone stands for all processes, and anyone for any of them.
	everyone = -1
	anyone   = -2
)

// condition is something that changes what the monitor owes.
type condition uint8

const (
	// unreachable senders cannot save events, or are refused.
	unreachable condition = iota
	// badClock covers every clock fault, and drifting those that only a
	// measurement can show, since the wall clock does not step.
	badClock
	drifting
	crashed
	overloaded
	// returning holds a node's number in place of a process's.
	returning
)

type period struct {
	window
	condition condition
	who       int
}

// periods is a snapshot of the timeline, in order of their start.
type periods []period

// timeline records when each condition held.
type timeline struct {
	mu      sync.Mutex
	periods periods
}

// begin starts a period and returns what ends it.
func (t *timeline) begin(c condition, who int) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := len(t.periods)
	t.periods = append(t.periods, period{window{towers.Now(), forever}, c, who})
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.periods[i].to = min(t.periods[i].to, towers.Now())
	}
}

// since returns the periods that had not ended by a true time.
func (t *timeline) since(at int64) periods {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.periods), func(p period) bool { return p.to < at })
}

func (p *period) concerns(who []int) bool {
	return p.who == everyone || who[0] == anyone || slices.Contains(who, p.who)
}

// near reports whether the condition held for one of who around a true time.
func (ps periods) near(c condition, at int64, who ...int) bool {
	for i := range ps {
		if p := &ps[i]; p.condition == c && p.overlaps(at-aftermath, at+aftermath) && p.concerns(who) {
			return true
		}
	}
	return false
}

// reachable returns the moment from which P3 counts for what happened at a true
// time: the end of the last outage that began before the allowance had run out.
func (ps periods) reachable(at int64, who ...int) int64 {
	for i := range ps {
		if p := &ps[i]; p.condition == unreachable && p.overlaps(at, at+promisedDelay) && p.concerns(who) {
			at = p.to
		}
	}
	return at
}

// clock shows a time of day to the nanosecond.
func clock(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000000000") }
