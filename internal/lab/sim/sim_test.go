package sim

import (
	"fmt"
	"math"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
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
				t.Run(fmt.Sprintf("%s/%v/seed %d", setting, mode, seed), func(t *testing.T) { checkStorm(t, schedule.New(s, seed, 1).At(s.Rates[seed%3]), mode) })
			}
		}
	}
}

func checkStorm(t *testing.T, run *schedule.Trial, mode world.Mode) {
	t.Helper()
	r, err := Run(run, mode)
	// With no bounds, a tower that heard from the stepped clock is never clear again.
	if err != nil || !r.Convergence.Holds() || r.Convergence[measure.All].Censored && run.Scenario.Clocks.Bounds > 0 || r.Convergence[measure.Likely].Censored {
		t.Errorf("converged in %v; %v", r.Convergence, err)
	}
	if share, _ := measure.ViolatedShare(run.Scenario.Duration)(&r); !share.Holds() {
		t.Errorf("in violation for %v percent", share)
	}
	for kind, planned := range run.Planned() {
		// A tower's faults are lost while it is down.
		if got := r.Delivered[kind]; got > planned || got < planned/2 || got < planned && scenario.Kind(kind).Target() != "tower" {
			t.Errorf("%d of %d %v faults were delivered", got, planned, scenario.Kind(kind))
		}
		if got := r.Recovery[kind]; got.Censored > 0 || !got.Mean.Holds() || got.Timed == 0 && planned > 0 {
			t.Errorf("recovery from %v: %+v", scenario.Kind(kind), got)
		}
	}
}

func TestABlindMonitorSetsNoUpperLimit(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: hexagonal, towers: 16}\nclocks: {spread: 50ms}")
	for _, mode := range world.Modes {
		r, err := Run(schedule.New(s, 1, 1).At(0), mode)
		if took := r.Convergence; err != nil || !took[measure.All].Censored || !took.Holds() || math.Abs(took[measure.Likely].X-took[measure.True].X) > 0.1 {
			t.Errorf("%v: converged in %v; %v", mode, took, err)
		}
	}
}

func TestWhatNeverSettlesIsNotConverged(t *testing.T) {
	for name, text := range map[string]string{
		"too few channels":   "options: {channels: 2}",
		"down before it did": "faults: [{kind: crash, at: [1us], for: 1s}]",
	} {
		s := labtest.Scenario(t, "topology: {kind: hexagonal, towers: 16}\n"+text)
		for _, mode := range world.Modes {
			if r, err := Run(schedule.New(s, 1, 1).At(0), mode); err != nil || !r.Convergence[measure.Likely].Censored || !r.Convergence.Holds() {
				t.Errorf("%s, %v: converged in %v; %v", name, mode, r.Convergence, err)
			}
		}
	}
}
