package measure

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/lab"
)

// Change is a tower taking a state, or going down, by the true clock.
type Change struct {
	At    time.Duration
	Tower int
	State lab.State
	Down  bool
}

// condition is how an edge stands.
type condition uint8

const (
	down condition = iota
	conflict
	legitimate
)

// judge follows every edge through a run's changes.
type judge struct {
	s        *scenario.Scenario
	matcher  rules.Matcher
	states   []*event.State
	edges    [][]standing
	settled  time.Duration
	violated []span
}

type standing struct {
	condition
	since time.Duration
}

// Truth judges a run from its changes, which must be in order of time. A tower
// is down until its first.
func Truth(s *scenario.Scenario, changes []Change) True {
	j := judge{s: s, matcher: s.Rules.Rules[0].NewMatcher(), states: make([]*event.State, len(s.Graph.Names))}
	for _, neighbours := range s.Graph.Neighbours {
		j.edges = append(j.edges, make([]standing, len(neighbours)))
	}
	encode := s.Encoder()
	for _, c := range changes {
		if c.At >= s.Duration {
			break
		}
		if j.states[c.Tower] = nil; !c.Down {
			j.states[c.Tower] = new(encode(c.State))
		}
		for _, n := range s.Graph.Neighbours[c.Tower] {
			a, b := min(c.Tower, n), max(c.Tower, n)
			j.move(a, b, j.condition(a, b), c.At)
		}
	}
	for a, neighbours := range s.Graph.Neighbours {
		for _, b := range neighbours {
			if a < b {
				j.move(a, b, legitimate, s.Duration)
			}
		}
	}
	return True{j.settled, expose(j.violated, s.Duration)}
}

func (j *judge) condition(a, b int) condition {
	if j.states[a] == nil || j.states[b] == nil {
		return down
	}
	switch holds, err := j.matcher.Pair(*j.states[a], *j.states[b]); {
	case err != nil:
		return down
	case holds:
		return conflict
	default:
		return legitimate
	}
}

func (j *judge) move(a, b int, to condition, at time.Duration) {
	i, _ := slices.BinarySearch(j.s.Graph.Neighbours[a], b)
	e := &j.edges[a][i]
	if e.condition == to {
		return
	}
	if e.condition == conflict {
		j.violated = append(j.violated, span{e.since, at})
	}
	if e.condition != legitimate {
		j.settled = max(j.settled, at)
	}
	*e = standing{to, at}
}
