package programs_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/lab"
)

// survey returns the towers that are enabled, and whether the monitor's condition
// holds on any edge.
func survey(t *testing.T, s *scenario.Scenario, states []lab.State, holds func(a, b lab.State) (bool, error)) (enabled []*lab.Tower, conflict bool) {
	t.Helper()
	for id, neighbours := range s.Graph.Neighbours {
		tower := &lab.Tower{ID: id, Neighbours: neighbours, State: states[id]}
		for _, n := range neighbours {
			tower.View = append(tower.View, states[n])
			found, err := holds(states[id], states[n])
			if err != nil {
				t.Fatal(err)
			}
			conflict = conflict || found
		}
		if s.Program.Enabled(tower) {
			enabled = append(enabled, tower)
		}
	}
	return enabled, conflict
}

// TestProgramsStabilize moves one tower at a time, from arbitrary states. The
// monitor's condition must hold somewhere exactly as long as a tower is enabled.
func TestProgramsStabilize(t *testing.T) {
	for _, program := range []string{"channels", "matching"} {
		for _, graph := range []string{"{kind: ring, towers: 3}", "{kind: hexagonal, towers: 16}", "{kind: ring, towers: 15, hubs: 2, hub_degree: 8}"} {
			s := labtest.Scenario(t, "program: "+program+"\ntopology: "+graph)
			matcher, encode := s.Rules.Rules[0].NewMatcher(), s.Encoder()
			holds := func(a, b lab.State) (bool, error) { return matcher.Pair(encode(a), encode(b)) }
			for seed := range uint64(50) {
				states, random := schedule.New(s, seed, 1).Initial, schedule.Random(seed, 0)
				for steps := 0; ; steps++ {
					enabled, conflict := survey(t, s, states, holds)
					if conflict != (len(enabled) > 0) || steps > 500 {
						t.Fatalf("%s on %s, seed %d, step %d: %d towers are enabled in %v", program, graph, seed, steps, len(enabled), states)
					}
					if !conflict {
						break
					}
					tower := enabled[random.IntN(len(enabled))]
					tower.Rand = random
					states[tower.ID] = s.Program.Step(tower)
				}
			}
		}
	}
}
