package oracle_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestACountsVerdictsAreRightAroundAMembersReturn(t *testing.T) {
	for _, story := range []struct {
		world, kind string
		seed        uint64
		holds       property
	}{
		{"slow", "unknown state is clear", 2100272, countAgrees},
		{"change-midway", "proven but did not last", 20775, countsStretchesAgree},
	} {
		t.Run(story.kind, func(t *testing.T) {
			bug := knownbug.Open(t, "count-edges-misdated")
			replayStory(t, story.world, story.seed, func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
				findings, verdicts := story.holds(x, d)
				if len(findings) > 0 && findings[0].Kind == story.kind {
					bug.Shows("%v", findings[0])
				}
				return findings, verdicts
			})
		})
	}
}
