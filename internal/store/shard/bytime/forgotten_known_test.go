package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALateGapBehindThousandsOfDoubtsCountsOnce(t *testing.T) {
	bug, r := knownbug.Open(t, "late-verdict-miscounted"), newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b", "c")
	const doubts = mostPeriods + 1
	for i := range int64(doubts) {
		r.publish(span(own, verdict.Skew, origin+2*i*ms, origin+(2*i+1)*ms))
	}
	r.publish(spanIn(past.Uncertain, via, origin, origin+ms))
	switch got := r.report(past.Always).Totals[0].Sums[past.Uncertain]; got {
	case doubts * ms:
	case (doubts + 1) * ms:
		bug.Shows("the first millisecond counts twice")
	default:
		t.Errorf("%d ms are uncertain, of %d", got/ms, doubts)
	}
}
