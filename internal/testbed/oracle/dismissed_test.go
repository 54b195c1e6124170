package oracle_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestARelayMayDismissAWitnessWhileARetrialHasItsTurn(t *testing.T) {
	for _, seed := range []uint64{10125, 20425} {
		replayStory(t, "change-midway", seed, func(x *oracle.Execution, d delivery) ([]oracle.Finding, []verdict.Verdict) {
			verdicts, err := asCount(x, d).detect(x)
			if err != nil {
				return failed(err), verdicts
			}
			return nil, verdicts
		})
	}
}
