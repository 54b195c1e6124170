package measure

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/lab"
)

// Change is a tower taking a state, or going down, by the true clock.
type Change struct {
	At    time.Duration
	Tower int
	State lab.State
	Down  bool
}

// judge follows every edge through a run's changes.
type judge struct {
	s       *scenario.Scenario
	matcher rules.Matcher
	// states is nil where a tower is down.
	states []*event.State
	// current holds the span that each edge is in, under its lower tower.
	current [][]span
	spans   []span
	// troubled counts the edges whose span is not legitimate.
	troubled int
}

// trueSpans judges a run from its changes, and returns sorted spans: those in which
// an edge was in conflict or down, and the settler's.
func trueSpans(s *scenario.Scenario, changes []Change) (edges, unsettled []span, err error) {
	defer scenario.CatchProgram(&err)
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.At, b.At) })
	j := judge{s: s, matcher: s.Rules.Rules[0].NewMatcher(), states: make([]*event.State, len(s.Graph.Names)), troubled: len(s.Graph.Edges())}
	for _, neighbours := range s.Graph.Neighbours {
		j.current = append(j.current, slices.Repeat([]span{{from: never, standing: unjudged, down: true}}, len(neighbours)))
	}
	numbers := map[[2]string]int{}
	for number, e := range s.Rules.Edges {
		numbers[topology.Key(e[0], e[1])] = number
	}
	for a, neighbours := range s.Graph.Neighbours {
		for i, b := range neighbours {
			j.current[a][i].edge = numbers[topology.Key(s.Graph.Names[a], s.Graph.Names[b])]
		}
	}
	encode, settler := s.Encoder(), newSettler(s)
	for i, c := range changes {
		if c.At >= s.Duration {
			break
		}
		j.states[c.Tower] = nil
		if !c.Down {
			j.states[c.Tower] = new(encode(c.State))
		}
		for _, n := range s.Graph.Neighbours[c.Tower] {
			if err := j.update(min(c.Tower, n), max(c.Tower, n), c.At); err != nil {
				return nil, nil, err
			}
		}
		settler.take(c)
		if i+1 == len(changes) || changes[i+1].At > c.At {
			settler.judge(c.At, j.troubled > 0)
		}
	}
	for a, neighbours := range s.Graph.Neighbours {
		for i, b := range neighbours {
			if a < b {
				j.move(&j.current[a][i], span{from: s.Duration})
			}
		}
	}
	sortSpans(j.spans)
	return j.spans, settler.spans, nil
}

// Conflict is a time in which two neighbours were truly in conflict. A crash does not end one.
type Conflict struct {
	// Edge indexes the scenario's Rules.Edges.
	Edge     int
	From, To time.Duration
}

// Conflicts lists a run's, in order of their start.
func Conflicts(s *scenario.Scenario, changes []Change) (conflicts []Conflict, err error) {
	spans, _, err := trueSpans(s, changes)
	newest := map[int]int{}
	for _, x := range filter(spans, func(x span) bool { return x.standing == proven }) {
		if i, ok := newest[x.edge]; ok && conflicts[i].To == x.from {
			conflicts[i].To = x.to
		} else {
			newest[x.edge], conflicts = len(conflicts), append(conflicts, Conflict{x.edge, x.from, x.to})
		}
	}
	return conflicts, err
}

// update judges an edge again, after one of its towers has changed.
func (j *judge) update(a, b int, at time.Duration) error {
	i, _ := slices.BinarySearch(j.s.Graph.Neighbours[a], b)
	current := &j.current[a][i]
	if j.states[a] == nil || j.states[b] == nil {
		j.move(current, span{from: at, standing: current.standing, down: true})
		return nil
	}
	conflict, err := inConflict(j.s, j.matcher, a, b, *j.states[a], *j.states[b])
	if err != nil {
		return err
	}
	next := span{from: at}
	if conflict {
		next.standing = proven
	}
	j.move(current, next)
	return nil
}

// inConflict evaluates the program's Conflict on the states of towers a and b.
func inConflict(s *scenario.Scenario, matcher rules.Matcher, a, b int, ofA, ofB event.State) (bool, error) {
	conflict, err := matcher.Pair(ofA, ofB)
	if err != nil {
		return false, s.ConflictError(s.Graph.Names[a], s.Graph.Names[b], err.Error())
	}
	return conflict, nil
}

// move ends an edge's span, unless the next is more of the same.
func (j *judge) move(current *span, next span) {
	if current.standing == next.standing && current.down == next.down {
		return
	}
	if current.from < next.from && (current.standing != legitimate || current.down) {
		j.spans = append(j.spans, current.between(current.from, next.from))
	}
	if current.standing != legitimate {
		j.troubled--
	}
	if next.standing != legitimate {
		j.troubled++
	}
	next.edge = current.edge
	*current = next
}
