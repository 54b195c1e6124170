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
	// enabled is out of date for the towers in stale, which are asked again only once no edge is in conflict.
	enabled, isStale []bool
	stale            []int
	moving           int
	tower            lab.Tower
	// spans has one that is still open if unsettled is set.
	spans     []span
	unsettled bool
}

func newSettler(s *scenario.Scenario) *settler {
	n := len(s.Graph.Names)
	return &settler{
		s: s, states: make([]lab.State, n), up: make([]bool, n), enabled: make([]bool, n), isStale: make([]bool, n),
		tower: lab.Tower{Rand: rand.New(rand.NewPCG(0, 0))},
	}
}

// take keeps the last state of a tower that goes down.
func (x *settler) take(c Change) {
	if x.up[c.Tower] = !c.Down; c.Down {
		return
	}
	x.states[c.Tower] = c.State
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

// canMove reports whether any tower is enabled. Beside one that is down, it stands as
// it did, like its edges. But a move that passes to such a tower is only held up, so towers that are not at rest go by the last states.
func (x *settler) canMove() bool {
	byLastStates := x.unsettled || x.s.Program.KeepsMoving()
	for _, id := range x.stale {
		x.isStale[id] = false
		t := &x.tower
		t.ID, t.Neighbours, t.State, t.View = id, x.s.Graph.Neighbours[id], x.states[id], t.View[:0]
		if !byLastStates && (!x.up[id] || slices.ContainsFunc(t.Neighbours, func(n int) bool { return !x.up[n] })) {
			continue
		}
		for _, n := range t.Neighbours {
			t.View = append(t.View, x.states[n])
		}
		if x.enabled[id] {
			x.moving--
		}
		if x.enabled[id] = x.s.Program.Enabled(t); x.enabled[id] {
			x.moving++
		}
	}
	x.stale = x.stale[:0]
	return x.moving > 0
}
