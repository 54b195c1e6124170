package alert

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Each step changes a pair, and then lets the hold pass for those of two receivers that are up.
func TestNewURLsKeepTheEpisodeThatStands(t *testing.T) {
	type step struct {
		pair   int
		status verdict.Status
		up     []int
	}
	const violated, cleared = verdict.Violated, verdict.Clear
	both, first, second := []int{0, 1}, []int{0}, []int{1}
	for name, c := range map[string]struct {
		steps []step
		// fire are the steps whose episodes are open after the change, and stand those that stay so.
		fire, stand []int
	}{
		"one missed an end": {[]step{{1, violated, both}, {1, cleared, first}, {1, violated, first}}, []int{2}, []int{2}},
		"and a whole episode": {
			[]step{{1, violated, both}, {1, cleared, first}, {1, violated, first}, {2, violated, first}, {2, cleared, first}}, []int{2, 3}, []int{2},
		},
		"each missed one": {
			[]step{{1, violated, both}, {2, violated, both}, {1, cleared, first}, {1, violated, both}, {2, cleared, second}, {2, violated, both}}, []int{3, 5}, []int{3, 5},
		},
	} {
		receivers := []*scene{newScene(t), newScene(t)}
		var states [][]byte
		for i, s := range receivers {
			for at, step := range c.steps {
				v := pair("r", step.status, step.pair)
				v.From = int64(at)
				if s.see(v); slices.Contains(step.up, i) {
					s.after(testConfig.Hold)
				}
			}
			state, _ := s.save("", s.now)
			states = append(states, state)
		}
		for range 2 {
			slices.Reverse(states)
			expectOfHeir(t, name, states, c.fire, c.stand)
		}
	}
}

// expectOfHeir takes the steps whose episodes are to be open after each hold. Every episode has one violation.
func expectOfHeir(t *testing.T, name string, states [][]byte, wants ...[]int) {
	t.Helper()
	heir := newScene(t)
	merged, err := mergeStates(states)
	if _, restoreErr := heir.restore(merged, heir.now); err != nil || restoreErr != nil {
		t.Fatal(err, restoreErr)
	}
	if slices.ContainsFunc(heir.strays, func(e *episode) bool { return slices.Contains(wants[0], int(e.Since)) }) {
		t.Errorf("%s: an episode that is to fire is resolved", name)
	}
	for _, want := range wants {
		for _, sent := range heir.after(testConfig.Hold) {
			if !strings.HasSuffix(sent, " 1 possible") {
				t.Errorf("%s: %s", name, sent)
			}
		}
		var open []int
		for _, e := range heir.violated.episodes {
			open = append(open, int(e.Since))
		}
		if slices.Sort(open); !slices.Equal(open, want) {
			t.Errorf("%s: the episodes of steps %v fire, want %v", name, open, want)
		}
	}
}
