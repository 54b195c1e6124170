package bytime

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestACountsLateWitnessAddsNoTimeThatWasViolatedAlready(t *testing.T) {
	bug := knownbug.Open(t, "count-reported-twice")
	r, group := newRig(t, vfs.NewMem(1), "d"), []string{"a", "b", "c"}
	own := &verdict.Predicate{Rule: "some", Processes: group, Epsilon: 5 * time.Millisecond}
	via := &verdict.Predicate{ID: 1, Rule: "some/via/c", Processes: group, Epsilon: own.Epsilon}
	r.publish(violation(own, origin, 100*ms), span(own, verdict.Gap, origin+100*ms, origin+500*ms), violation(via, origin+50*ms, 100*ms))
	if got := r.report(past.Always).Totals[0].Sums[past.Violated]; got != 150*ms {
		bug.Shows("%v are violated, of 150ms", time.Duration(got))
	}
}
