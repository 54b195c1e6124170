package measure

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/lab"
)

// settler finds the time that the monitor cannot see: no edge is in conflict, and yet the program
// calls the true states illegitimate, or its towers could move on them and should not, or the reverse.
type settler struct {
	s      *scenario.Scenario
	states []lab.State
	up     []bool
	// enabled holds the towers that could move on the last states, and unhindered those of them that are not at or
	// beside a crash. Both are out of date for the towers in stale, which are asked again only once no edge is in conflict.
	enabled, unhindered map[int]bool
	isStale             []bool
	stale               []int
	tower               lab.Tower
	// spans has one that is still open if unsettled is set.
	spans     []span
	unsettled bool
}

func newSettler(s *scenario.Scenario) *settler {
	n := len(s.Graph.Names)
	return &settler{
		s: s, states: make([]lab.State, n), up: make([]bool, n), isStale: make([]bool, n),
		enabled: map[int]bool{}, unhindered: map[int]bool{}, tower: lab.Tower{Rand: rand.New(rand.NewPCG(0, 0))},
	}
}

// take keeps the last state of a tower that goes down.
func (x *settler) take(c Change) {
	if x.up[c.Tower] = !c.Down; !c.Down {
		x.states[c.Tower] = c.State
	}
	x.markStale(c.Tower)
	for _, n := range x.s.Graph.Neighbours[c.Tower] {
		x.markStale(n)
	}
}

func (x *settler) markStale(id int) {
	if !x.isStale[id] {
		x.isStale[id], x.stale = true, append(x.stale, id)
	}
}

// judge is called once all the changes of an instant are taken.
func (x *settler) judge(at time.Duration, conflict bool) {
	unsettled := !conflict && (x.canMove() != x.s.Program.KeepsMoving() || !x.s.Program.Legitimate(x.states))
	switch {
	case unsettled && !x.unsettled:
		x.spans = append(x.spans, span{from: at, to: x.s.Duration, standing: proven})
	case !unsettled && x.unsettled:
		x.spans[len(x.spans)-1].to = at
	}
	x.unsettled = unsettled
}

// canMove reports whether any tower is enabled. One at or beside a crash cannot end a rest, as its edges
// stand as they did. But a move that passes to such a tower is only held up, so it can prolong unrest.
func (x *settler) canMove() bool {
	for _, id := range x.stale {
		x.isStale[id] = false
		t := &x.tower
		t.ID, t.Neighbours, t.State, t.View = id, x.s.Graph.Neighbours[id], x.states[id], t.View[:0]
		for _, n := range t.Neighbours {
			t.View = append(t.View, x.states[n])
		}
		delete(x.enabled, id)
		delete(x.unhindered, id)
		if x.s.Program.Enabled(t) {
			x.enabled[id] = true
			if x.up[id] && !slices.ContainsFunc(t.Neighbours, func(n int) bool { return !x.up[n] }) {
				x.unhindered[id] = true
			}
		}
	}
	x.stale = x.stale[:0]
	if x.unsettled || x.s.Program.KeepsMoving() {
		return len(x.enabled) > 0
	}
	return len(x.unhindered) > 0
}
