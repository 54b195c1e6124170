package oracle_test

import (
	"slices"
	"testing"
)

// auditCountsStretches replays one story of TestStretchesOfCountsAgreeWithTrueTime.
func auditCountsStretches(t *testing.T, name string, seed uint64) {
	t.Helper()
	worlds := slices.Concat(goodWorlds, badWorlds)
	script, d := draw(seed, worlds[slices.IndexFunc(worlds, func(w world) bool { return w.name == name })].Features)
	x := script.Run()
	findings, _ := withFor(agrees)(x, asCount(x, d))
	if len(findings) > 0 {
		t.Errorf("%s, seed %d: %v", name, seed, findings)
	}
}

// The event that shows the stretch to be over takes no weight away, and a fast clock dates one of its witnesses later.
func TestAStretchThatEndsAtARiseIsNotRepeated(t *testing.T) {
	auditCountsStretches(t, "change-midway", 589)
}

func TestTheRestOfAStretchThatLateMembersBeganIsNotClear(t *testing.T) {
	auditCountsStretches(t, "unsteady", 895)
}

func TestCrossedChangesJustAfterADoubtClearNoStretch(t *testing.T) {
	auditCountsStretches(t, "slews-slow", 745)
	auditCountsStretches(t, "frozen-slow", 799)
	auditCountsStretches(t, "denies", 890)
}
