package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The nodes' wall and steady clocks lose 0.5 ms a second. From 1 s on, a's trips take 10 to 35 ms each way.
func TestWhatWasKnownOfAClockFollowsTheNodesDriftUnderJitter(t *testing.T) {
	t.Parallel()
	for wrong, fast := range map[verdict.Status]int64{verdict.Uncertain: 0, verdict.Clear: 8} {
		t.Run(wrong.String(), func(t *testing.T) {
			t.Parallel()
			bug := knownbug.Open(t, "drifting-nodes-slow-path")
			if (drifting{ppm: 500, fast: fast, every: 100, lasts: 14_000, trips: jittery(25_000)}).gives(t, wrong) {
				bug.Shows("a clock that is %d ms fast becomes %v", fast, wrong)
			}
		})
	}
}
