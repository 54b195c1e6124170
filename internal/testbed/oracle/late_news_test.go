package oracle_test

import "testing"

func TestALatePredicateGivesOnlyNewsOutsideItsTurns(t *testing.T) {
	replayStory(t, "ends", 5550011, withFor(survivesImpatience))
}
