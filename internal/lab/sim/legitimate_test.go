package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/lab"
)

var member = lab.State{1}

// independent is a maximal independent set. No conflict on one edge can say that it is maximal.
type independent struct {
	neighbours [][]int
	neverJoins bool
}

func (independent) Fields() []string                 { return []string{"member"} }
func (independent) Conflict() string                 { return "a.member == 1 && b.member == 1" }
func (independent) Arbitrary(t *lab.Tower) lab.State { return lab.State{t.Rand.Int32N(2)} }
func (independent) Step(t *lab.Tower) lab.State      { return lab.State{1 - t.State[0]} }

func (p independent) Enabled(t *lab.Tower) bool {
	if t.State == member {
		return slices.Contains(t.View, member)
	}
	return !p.neverJoins && !slices.Contains(t.View, member)
}

func (p independent) Legitimate(all []lab.State) bool {
	for id, neighbours := range p.neighbours {
		if all[id] != member && !slices.ContainsFunc(neighbours, func(n int) bool { return all[n] == member }) {
			return false
		}
	}
	return true
}

// counter has no conflict, and never rests.
type counter struct{}

func (counter) Fields() []string               { return []string{"count"} }
func (counter) Conflict() string               { return "a.count < 0" }
func (counter) Arbitrary(*lab.Tower) lab.State { return lab.State{} }
func (counter) Enabled(*lab.Tower) bool        { return true }
func (counter) Step(t *lab.Tower) lab.State    { return lab.State{t.State[0] + 1} }

// relay passes a token round a ring, so one tower is always enabled.
type relay struct {
	counter
	towers int
}

func (p relay) Enabled(t *lab.Tower) bool {
	before := t.View[slices.Index(t.Neighbours, (t.ID+p.towers-1)%p.towers)]
	return (before == t.State) == (t.ID == 0)
}

type perpetual struct{ counter }

func (perpetual) KeepsMoving() {}

type panicking struct{ perpetual }

func (panicking) Legitimate([]lab.State) bool { panic("no") }

func init() {
	lab.Register("independent", func(s lab.Setup) (lab.Program, error) { return independent{s.Neighbours, false}, nil })
	lab.Register("never-joins", func(s lab.Setup) (lab.Program, error) { return independent{s.Neighbours, true}, nil })
	lab.Register("relay", func(s lab.Setup) (lab.Program, error) { return relay{towers: s.Towers}, nil })
	for name, p := range map[string]lab.Program{"counter": counter{}, "perpetual": perpetual{}, "panicking": panicking{}} {
		lab.Register(name, func(lab.Setup) (lab.Program, error) { return p, nil })
	}
}

func runOnGrid(t *testing.T, program string, mode world.Mode) (measure.Result, error) {
	t.Helper()
	return Run(schedule.New(labtest.Scenario(t, "topology: {kind: hexagonal, towers: 100}\nprogram: "+program), 1, 1).At(0), mode)
}

func TestNoConflictIsNotEnoughToConverge(t *testing.T) {
	for program, converges := range map[string]bool{"independent": true, "never-joins": false, "counter": false, "perpetual": true} {
		for _, mode := range world.Modes {
			r, err := runOnGrid(t, program, mode)
			if err != nil || !r.Convergence.Holds() || !converges && r.Unsettled == 0 {
				t.Errorf("%s, %v: converged in %v, and was unsettled for %v; %v", program, mode, r.Convergence, r.Unsettled, err)
			}
			for view, took := range r.Convergence {
				if took.Censored == converges {
					t.Errorf("%s, %v: in view %d it converged in %v", program, mode, view, took)
				}
			}
		}
	}
}

func TestATokenThatACrashStopsIsNotAtRest(t *testing.T) {
	s := labtest.Scenario(t, `
topology: {kind: ring, towers: 20}
towers_per_process: 5
program: relay
faults: [{kind: crash, at: [40ms], for: 200ms}]`)
	for trial := range 6 {
		if r, err := Run(schedule.New(s, 1, trial).At(0), world.LockFree); err != nil || !r.Convergence[measure.True].Censored {
			t.Errorf("trial %d converged in %v; %v", trial, r.Convergence, err)
		}
	}
}

// Their conflict holds for as long as a tower can move, so their figures are the monitor's alone.
func TestTheLabsOwnProgramsNeedNothingButTheMonitor(t *testing.T) {
	for _, program := range []string{"channels", "matching"} {
		s := labtest.Scenario(t, "program: "+program+labtest.Storm)
		if r, err := Run(schedule.New(s, 1, 1).At(200), world.LockFree); err != nil || r.Unsettled != 0 {
			t.Errorf("%s was unsettled for %v; %v", program, r.Unsettled, err)
		}
	}
}

func TestAPanicInLegitimateIsAnError(t *testing.T) {
	if _, err := runOnGrid(t, "panicking", world.LockFree); err == nil || !strings.Contains(err.Error(), "panicked in Legitimate") {
		t.Errorf("got %v", err)
	}
}
