package node

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
)

func TestARestoreCountsOnlyOnAClockThatWasEarlyAndStillIs(t *testing.T) {
	t.Parallel()
	hours := func(n int) int64 { return time.Now().Add(time.Duration(n) * time.Hour).UnixNano() }
	for name, c := range map[string]struct {
		saved, grown int64
		apart        bool
	}{
		"a right clock":           {hours(-2), hours(-1), false},
		"an early clock":          {hours(-1), hours(1), true},
		"a clock that went early": {hours(1), hours(2), false},
	} {
		var s savingMark
		s.runs.Store(new(placement.Runs))
		s.since.Store(c.saved)
		s.restoredAt.Store(3)
		if s.apart(3, c.grown, placement.Runs{}) != c.apart {
			t.Errorf("on %s, apart is not %v", name, c.apart)
		}
	}
}
