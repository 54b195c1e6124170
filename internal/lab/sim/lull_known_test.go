package sim

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

const hoppingRing = "topology: {kind: ring, towers: 5}\ntowers_per_process: 1\nduration: 150ms\nhold: 50ms\nhop_rate: 50\nfaults:\n"

// The two runs are alike until 5 ms after the perturbation. The crash then strikes a lull that a hop would soon have ended.
func TestALaterFaultMovesNoRecoveryToBeforeItself(t *testing.T) {
	bug := knownbug.Open(t, "lab-fault-in-a-lull")
	recovery := func(later string) measure.Value {
		_, r := play(t, labtest.Scenario(t, hoppingRing+"  - {kind: perturb, at: [20ms]}\n"+later), 4, world.LockFree)
		return r.Recovery[scenario.Perturb].Mean[measure.True]
	}
	if alone, struck := recovery(""), recovery("  - {kind: crash, at: [25ms], for: 5ms}"); alone != struck && min(alone.X, struck.X) < 5 {
		bug.Shows("a recovery of %.1f ms became one of %.1f", alone.X, struck.X)
	}
}

// The crash stops the tower whose hop would have ended the lull.
func TestALullIsLegitimateFromTheCrashThatMakesItLast(t *testing.T) {
	bug := knownbug.Open(t, "lab-fault-in-a-lull")
	run, r := play(t, labtest.Scenario(t, hoppingRing+"  - {kind: crash, at: [10ms], for: 400ms}"), 163, world.LockFree)
	if !newTrace(t, run, world.LockFree, Record(run, world.LockFree).Record).legitimate(10*time.Millisecond, 0) {
		t.Fatal("the state after the crash is not legitimate")
	}
	if got := r.Convergence[measure.True]; got.Censored || got.X > 10 {
		bug.Shows("the state at 10 ms is legitimate, and the convergence is %+v", got)
	}
}
