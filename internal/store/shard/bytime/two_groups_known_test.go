package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// a and c violate a count while b is taken to have left. Then b resends that time, and takes part too.
func TestAResentMembersTimeCountsUnderOneGroup(t *testing.T) {
	bug, r := knownbug.Open(t, "resent-time-in-two-groups"), newRig(t, vfs.NewMem(1), "d")
	without, _ := countOver("a", "c")
	_, with := countOver("a", "b", "c")
	r.publish(witness(without, origin, 100*ms), span(without, verdict.None, origin+100*ms, origin+minute))
	r.publish(witness(with, origin, 100*ms))
	var sum int64
	for _, line := range r.report(past.Always).Totals {
		if line.Sums[past.Violated] > 101*ms {
			t.Errorf("%v has %d ms, of 100", line.Processes, line.Sums[past.Violated]/ms)
		}
		sum += line.Sums[past.Violated]
	}
	if sum > 101*ms {
		bug.Shows("the rule's lines add up to %d ms, of 100", sum/ms)
	}
}
