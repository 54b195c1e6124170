package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

const hoppingRing = "topology: {kind: ring, towers: 5}\ntowers_per_process: 1\nduration: 150ms\nhold: 50ms\nhop_rate: 50\nfaults:\n"

// The two runs are alike until 5 ms after the perturbation. The crash then strikes a lull that a hop would soon have ended.
func TestALaterFaultMovesNoRecoveryToBeforeItself(t *testing.T) {
	recovery := func(later string) measure.Value {
		_, r := play(t, labtest.Scenario(t, hoppingRing+"  - {kind: perturb, at: [20ms]}\n"+later), 4, world.LockFree)
		return r.Recovery[scenario.Perturb].Mean[measure.True]
	}
	if alone, struck := recovery(""), recovery("  - {kind: crash, at: [25ms], for: 5ms}"); alone != struck && min(alone.X, struck.X) < 5 {
		t.Errorf("a recovery of %.1f ms became one of %.1f", alone.X, struck.X)
	}
}

// The crash stops the tower whose hop would have ended the lull. A crash cures nothing, so that is no convergence.
func TestALullThatOnlyACrashMakesLastDoesNotCount(t *testing.T) {
	run, r := play(t, labtest.Scenario(t, hoppingRing+"  - {kind: crash, at: [10ms], for: 400ms}"), 163, world.LockFree)
	x := newTrace(t, run, world.LockFree, Record(run, world.LockFree).Record)
	began := x.wait(0, func(_, to time.Duration) bool { return to > 10*time.Millisecond })
	if from := time.Duration(began.X*1e6) + 1; began.X >= 10 || x.legitimate(from, 0) || !x.legitimate(10*time.Millisecond, 0) {
		t.Fatalf("the crash does not make the lull from %v last", from)
	}
	if got := r.Convergence[measure.True]; !got.Censored && got.X <= 10 {
		t.Errorf("it converged at %+v", got)
	}
}

// The clocks are so rough that the monitor takes the second conflict to begin before the first has ended. Each end may be 1 ms out.
func TestALaterFaultMovesNoRangeToALaterLull(t *testing.T) {
	const ring = "topology: {kind: ring, towers: 5}\nduration: 150ms\nhold: 50ms\nclocks: {bounds: 400us}\n"
	for trial := range 10 {
		_, before := play(t, labtest.Scenario(t, ring), trial, world.LockFree)
		soon := before.Convergence[measure.All].X + 0.5
		_, after := play(t, labtest.Scenario(t, ring+fmt.Sprintf("faults:\n  - {kind: perturb, rate: 1000, from: %.3fms, until: 40ms}", soon)), trial, world.LockFree)
		if got := after.Convergence[measure.All]; got.Censored || got.X > soon+2 {
			t.Errorf("trial %d: %v became %v", trial, before.Convergence, after.Convergence)
		}
	}
}
