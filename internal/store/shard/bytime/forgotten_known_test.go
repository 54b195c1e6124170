package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALateGapOfAForgottenPairCountsOnce(t *testing.T) {
	bug, r := knownbug.Open(t, "late-verdict-miscounted"), newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b")
	r.publish(span(own, verdict.Gap, origin, origin+100*ms), span(own, verdict.None, origin+100*ms, origin+minute))
	r.forgetPairs()
	r.publish(spanIn(past.Uncertain, via, origin, origin+100*ms))
	for _, line := range r.report(past.Always).Totals {
		switch got := line.Sums[past.Uncertain]; {
		case line.Processes[0] != "a", got == 100*ms:
		case got == 200*ms:
			bug.Shows("its 100 ms count twice")
		default:
			t.Errorf("%d ms are uncertain, of 100", got/ms)
		}
	}
}
