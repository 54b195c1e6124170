package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func TestTheRangeHoldsTheTruth(t *testing.T) {
	seeds := uint64(25)
	if testing.Short() {
		seeds = 3
	}
	for _, setting := range []string{
		"program: channels", "program: matching", "program: channels\nclocks: {bounds: 0s}", "program: matching\nclocks: {bounds: 400us, drift: 0.001, spread: 2ms}",
	} {
		s := labtest.Scenario(t, setting+labtest.Storm)
		for seed := range seeds {
			for _, mode := range world.Modes {
				run := schedule.New(s, seed, 1).At(s.Rates[seed%3])
				r, err := Run(run, mode)
				if err != nil || !r.Holds() || !r.Seen.Converged || r.True.Settled < 100*time.Millisecond {
					t.Fatalf("%s, %v, seed %d: %v to %v (converged %t), truly %v; %v", setting, mode, seed, r.Seen.Earliest, r.Seen.Latest, r.Seen.Converged, r.True.Settled, err)
				}
				for kind, planned := range run.Planned() {
					// A tower's faults are lost while it is down.
					if got := r.Delivered[kind]; got > planned || got < planned/2 || got < planned && scenario.Kind(kind).Target() != "tower" {
						t.Errorf("%s, %v, seed %d: %d of %d %v faults were delivered", setting, mode, seed, got, planned, scenario.Kind(kind))
					}
				}
			}
		}
	}
}

func TestWhatNeverSettlesIsNotConverged(t *testing.T) {
	for name, text := range map[string]string{
		"too few channels":    "options: {channels: 2}",
		"clocks past epsilon": "clocks: {spread: 50ms}",
		"down at the end":     "faults: [{kind: crash, at: [150ms], for: 1s}]",
	} {
		s := labtest.Scenario(t, "topology: {kind: hexagonal, towers: 16}\n"+text)
		for _, mode := range world.Modes {
			if r, err := Run(schedule.New(s, 1, 1).At(0), mode); err != nil || r.Seen.Converged || !r.Holds() {
				t.Errorf("%s, %v: %v to %v (converged %t), truly %v; %v", name, mode, r.Seen.Earliest, r.Seen.Latest, r.Seen.Converged, r.True.Settled, err)
			}
		}
	}
}
