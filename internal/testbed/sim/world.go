// Package sim runs a group of real replicas on a simulated clock, network and
// disks, under a seeded storm of faults, and checks that it keeps its promises.
// A run depends only on its seed, so any failure can be replayed exactly.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

const ms = time.Millisecond

// Workload is the replicated application and its clients.
type Workload interface {
	// NewMachine returns the machine for a node that is starting.
	NewMachine(n *Node) replica.Machine
	// Offer gives the clients of a running node their turn, every tick.
	Offer(n *Node)
	// Settled is called once the faults have ended and the group is ready. It
	// reports whether everything has arrived. From its first call, clients
	// start nothing new.
	Settled() bool
	// Audit checks one member at the end.
	Audit(n *Node) error
}

// World is one simulated group and all that surrounds it.
type World struct {
	Rand  *rand.Rand
	Nodes []*Node
	// Stats counts the faults that took effect, and what they led to.
	Stats map[string]int

	workload Workload
	trace    io.Writer
	now      time.Duration
	events   agenda
	serial   uint64
	net      network
	// members are the voters that the operator wants.
	members []uint64
	history history
	err     error
}

// NewWorld makes five nodes, of which the first three form the group, and
// starts none. If trace is not nil, it is told all that happens.
func NewWorld(seed uint64, workload func(*World) Workload, trace io.Writer) *World {
	w := &World{Rand: rand.New(rand.NewPCG(seed, 1)), Stats: map[string]int{}, trace: trace, members: firstMembers}
	w.net = network{latency: ms / 2, cut: map[link]bool{}, clearAt: map[link]time.Duration{}}
	w.history = newHistory()
	for id := uint64(1); id <= 5; id++ {
		w.Nodes = append(w.Nodes, newNode(w, id))
	}
	w.workload = workload(w)
	return w
}

var firstMembers = []uint64{1, 2, 3}

// Node returns the node with the given number.
func (w *World) Node(id uint64) *Node { return w.Nodes[id-1] }

// Now is the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Err returns the first promise that was broken.
func (w *World) Err() error { return w.err }

// Failf records a broken promise, which stops the world.
func (w *World) Failf(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *World) logf(format string, args ...any) {
	if w.trace != nil {
		_, _ = fmt.Fprintf(w.trace, "%10.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// After schedules an action.
func (w *World) After(d time.Duration, action func()) {
	w.serial++
	heap.Push(&w.events, &scheduled{w.now + d, w.serial, action})
}

// Between draws a duration.
func (w *World) Between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Rand.Int64N(int64(hi-lo)+1))
}

func (w *World) chance(p float64) bool { return w.Rand.Float64() < p }

// Run lets time pass.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for w.err == nil && len(w.events) > 0 && w.events[0].at <= end {
		next := heap.Pop(&w.events).(*scheduled)
		w.now = next.at
		next.action()
	}
	if w.err == nil {
		w.now = end
	}
}

// Await lets time pass until done, and fails if that takes longer than limit.
func (w *World) Await(what string, limit time.Duration, done func() bool) {
	for end := w.now + limit; w.err == nil && !done(); w.Run(ms) {
		if w.now >= end {
			w.Failf("still waiting after %v for %s%s", limit, what, w.describe())
		}
	}
}

func (w *World) describe() (s string) {
	for _, n := range w.Nodes {
		if n.core != nil {
			s += fmt.Sprintf("\n  %+v", n.core.Status())
		}
	}
	return s
}

type scheduled struct {
	at     time.Duration
	serial uint64
	action func()
}

// agenda is a heap of what is to come.
type agenda []*scheduled

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(x any)   { *a = append(*a, x.(*scheduled)) }

func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].serial < a[j].serial
}

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
