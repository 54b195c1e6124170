package oracle_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestACountIsNotClearBeforeAStepOrAmongRestarts(t *testing.T) {
	for _, story := range []struct {
		world, kind string
		seed        uint64
	}{
		{"bad-ends", "violation in a clear span", 6000354},
		{"ends-churn", "unknown state is clear", 6000131},
	} {
		t.Run(story.world, func(t *testing.T) {
			bug := knownbug.Open(t, "count-briefly-clear")
			replayStory(t, story.world, story.seed, func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
				findings, verdicts := countAgrees(x, d)
				if len(findings) > 0 && findings[0].Kind == story.kind {
					bug.Shows("%v", findings[0])
				}
				return findings, verdicts
			})
		})
	}
}
