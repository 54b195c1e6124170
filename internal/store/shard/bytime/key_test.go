package bytime

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A judge that takes over names a pair by the newest list, which may have another order than the one that its violation began under.
func TestTheOrderOfNamesMakesNoOtherPredicate(t *testing.T) {
	for _, length := range []int64{100 * ms, 3 * minute} {
		r, first, second := newRig(t, vfs.NewMem(1), "d"), pair(0, "clash"), pair(0, "clash")
		slices.Reverse(first.Processes)
		second.ID = 1
		r.publish(violation(first, origin, 10*ms))
		r.catchUp()
		r.reopen()
		r.publish(span(second, verdict.None, origin+length, origin+length+minute), violation(second, origin+length+minute, 10*ms))
		for _, period := range []past.Period{past.Always, past.Between(origin-ms, origin+length+ms)} {
			totals := r.report(period).Totals
			if len(totals) != 1 || totals[0].Sums[past.Violated] != length || !slices.Equal(totals[0].Processes, first.Processes) {
				t.Errorf("a violation of %d ns has the totals %+v", length, totals)
			}
		}
		if lasting, _, err := r.view().Lasting(past.Instant(origin+length/2), false); err != nil || !slices.Equal(lasting, []uint64{1}) {
			t.Errorf("a read from its middle has the violations %v, %v", lasting, err)
		}
	}
}
