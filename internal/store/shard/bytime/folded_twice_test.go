package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALateFoldAddsNoTimeThatWasFoldedAlready(t *testing.T) {
	bug := knownbug.Open(t, "folded-twice")
	r, own, via := newRig(t, vfs.NewMem(1), "d"), pair(0, "down"), pair(0, "down/via/c")
	via.ID, own.Processes, via.Processes = 1, []string{"a", "b", "c"}, []string{"a", "b", "c"}
	fold := verdict.Verdict{Predicate: own, Status: verdict.Violated, From: origin, To: origin + 100*ms, Folded: true}
	late := fold
	late.Predicate = via
	r.publish(fold, span(own, verdict.None, fold.To, origin+500*ms), late)
	if got := r.report(past.Always).Totals[0].Sums[past.Folded]; got != 100*ms {
		bug.Shows("100 ms were folded, and the report gives %d ns", got)
	}
}
