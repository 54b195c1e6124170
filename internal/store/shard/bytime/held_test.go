package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestOnlyTheUnbrokenPartOfAStretchCountsTowardsTheLeast(t *testing.T) {
	r, own := newRig(t, vfs.NewMem(1), "d"), pair(0, "lasting")
	end := span(own, verdict.Gap, origin+120*minute, origin+121*minute)
	end.Held, end.Message = event.Range{Lo: origin + minute, Hi: origin + 61*minute}, "a message"
	r.publish(violation(own, origin, 20*ms), end)
	r.catchUp()
	r.reopen()
	for period, want := range map[past.Period]int64{past.Always: 60 * minute, past.Between(origin+61*minute-7*ms, origin+62*minute): 7 * ms} {
		if got := r.report(period).Totals[0].Sums; got[past.ViolatedLeast] != want || got[past.Violated] < want+minute {
			t.Errorf("%v has the sums %v, want a least of %d", period, got, want)
		}
	}
}
