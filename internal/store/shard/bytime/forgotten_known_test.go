package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALateWitnessAheadOfItsRuleCounts(t *testing.T) {
	bug, r := knownbug.Open(t, "late-verdict-miscounted"), newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b", "c")
	r.publish(span(own, verdict.Gap, origin-ms, origin), witness(via, origin+50*ms, 100*ms), witness(own, origin, 100*ms), span(own, verdict.Gap, origin+100*ms, origin+minute))
	switch got := r.report(past.Always).Totals[0].Sums[past.Violated]; got {
	case 150 * ms:
	case 100 * ms:
		bug.Shows("its last 50 ms count only towards the most")
	default:
		t.Errorf("%d ms are violated, of 150", got/ms)
	}
}
