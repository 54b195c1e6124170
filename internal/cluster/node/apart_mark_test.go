package node

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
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

func TestAnEntryIsDatedByItsLastArrivalIfThatIsKnown(t *testing.T) {
	t.Parallel()
	const now = 100
	for _, c := range []struct {
		first, second, want int64
		ordered             bool
	}{{7, 5, 7, false}, {7, 0, now, false}, {7, 200, now, false}, {7, 5, now, true}} {
		o := &shard.Outcome{Frames: make([]entry.Frame, 2), Ordered: c.ordered}
		o.Frames[0].Measured.Arrived, o.Frames[1].Measured.Arrived = c.first, c.second
		if got := arrivalOf(o, now); got != c.want {
			t.Errorf("%+v is dated %d", c, got)
		}
	}
}
