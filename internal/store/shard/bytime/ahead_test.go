package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestALateWitnessAheadOfItsRuleCountsOnce(t *testing.T) {
	for _, group := range [][]string{{"a", "b", "c"}, {"a", "b"}} {
		for _, begun := range []bool{true, false} {
			r := newRig(t, vfs.NewMem(1), "d")
			own, via := countOver(group...)
			if begun {
				r.publish(span(own, verdict.Gap, origin-ms, origin))
			}
			r.publish(witness(via, origin+50*ms, 100*ms), witness(own, origin, 100*ms), span(own, verdict.Gap, origin+100*ms, origin+minute))
			for _, p := range []past.Period{past.Always, past.Between(origin-ms, origin+200*ms)} {
				if got := r.report(p).Totals[0].Sums; got[past.Violated] != 150*ms || got[past.ViolatedLeast] > 150*ms || got[past.ViolatedMost] > 170*ms {
					t.Errorf("%v, begun %t: the sums are %v, of 150 ms", group, begun, got)
				}
			}
		}
	}
}

func TestAPairsLateViolationCountsBehindManyOthers(t *testing.T) {
	const many = 4 * violatedPeriods
	r := newRig(t, vfs.NewMem(1), "d")
	own, via := countOver("a", "b")
	r.publish(span(own, verdict.Gap, origin, origin+minute))
	// The second return fills the time between the first one's violations, and the third repeats those.
	for _, offset := range []int64{ms, 6 * ms, ms} {
		for at := origin + offset; at < origin+many*10*ms; at += 10 * ms {
			r.publish(reportedAt(via, at, at, at+2*ms, true))
		}
		r.catchUp()
		r.reopen()
	}
	r.expectViolated("three returns", 2*many*2*ms)
}
