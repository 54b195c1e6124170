package schedule

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
)

func TestASeedGivesTheScheduleOfTheFourthRelease(t *testing.T) {
	// This is the sum of the schedule.jsonl that 29ccf4dc writes for three trials with --seed 7.
	const want = "1eceb11d63d593ceffcccc0779ce1bb3303ee490b82754b6291be6554eb9e14e"
	s, sum := labtest.Scenario(t, labtest.Storm), sha256.New()
	for trial := range 3 {
		sum.Write(New(s, 7, trial+1).AppendLines(nil))
	}
	if got := hex.EncodeToString(sum.Sum(nil)); got != want {
		t.Errorf("the schedule's sum is %s", got)
	}
}
