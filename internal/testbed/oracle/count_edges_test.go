package oracle_test

import "testing"

func TestNoTimeIsClearBetweenAnUnknownStateAndAChangeThatCrossedIt(t *testing.T) {
	// A member restarts, and then matches.
	replayStory(t, "slow", 2100272, countAgrees)
	replayStory(t, "outage", 5000142, countAgrees)
	// A member's stream ends.
	replayStory(t, "ends-churn", 5000103, countAgrees)
}

func TestABacklogProvesNoStretchWhoseWitnessMayHaveComeAfterIt(t *testing.T) {
	auditCountsStretches(t, "change-midway", 20775)
}

func TestACountIsNotClearUntilAQuietMemberHearsFromASteppedClock(t *testing.T) {
	replayStory(t, "bad-ends", 6000354, countAgrees)
}

func TestASizedCountIsNotClearWhileItsMembersAreAway(t *testing.T) {
	replayStory(t, "ends-churn", 6000131, countAgrees)
	// A return is dated before a change that it follows.
	replayStory(t, "ends-churn", 7000011, countAgrees)
}
