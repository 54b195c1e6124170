package oracle_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// replayStory tries a property on one seed of a world.
func replayStory(t *testing.T, name string, seed uint64, holds property) {
	t.Helper()
	worlds := slices.Concat(goodWorlds, badWorlds)
	script, d := draw(seed, worlds[slices.IndexFunc(worlds, func(w world) bool { return w.name == name })].Features)
	if findings, _ := holds(script.Run(), d); len(findings) > 0 {
		t.Errorf("%s, seed %d: %v", name, seed, findings)
	}
}

// auditCountsStretches replays one story of TestStretchesOfCountsAgreeWithTrueTime.
func auditCountsStretches(t *testing.T, name string, seed uint64) {
	t.Helper()
	replayStory(t, name, seed, countsStretchesAgree)
}

func countsStretchesAgree(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
	return withFor(agrees)(x, asCount(x, d))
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
	auditCountsStretches(t, "bad-slow", 3679)
	auditCountsStretches(t, "reported-step", 3997)
}

func TestADoubtPastAMembersEndStillLengthensAStretch(t *testing.T) {
	auditCountsStretches(t, "bad-restarts", 1839)
}

func TestAStretchMayLapseByItsLabelsJustBeforeAMemberJoins(t *testing.T) {
	auditCountsStretches(t, "slews-slow", 2042)
}

func TestAStateOfNoLengthPartsAStretchWhileAMemberIsSilent(t *testing.T) {
	auditCountsStretches(t, "unsteady", 3235)
}

func TestAWitnessThatAStretchStandsForIsNotInClearTime(t *testing.T) {
	auditCountsStretches(t, "slow", 3346)
}

func TestASearchForChainsCutsNoStretchAfterAllMembersHaveEnded(t *testing.T) {
	auditCountsStretches(t, "slews-slow", 2897)
}

func TestAStretchIsReportedWhenAMemberThatHadLeftReturnsLate(t *testing.T) {
	auditCountsStretches(t, "ends-churn", 85)
}
