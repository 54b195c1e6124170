package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestViolationsWithinEpsilonOfEachOtherCountOnceTowardsTheMost(t *testing.T) {
	r, clash := newRig(t, vfs.NewMem(1), "d"), pair(0, "clash")
	const start = origin + 100*ms
	for at := start; at < start+500*ms; at += 2 * ms {
		r.publish(verdict.Verdict{Predicate: clash, Status: verdict.Violated, From: at}, span(clash, verdict.None, at+ms, at+2*ms))
		r.catchUp()
		r.reopen()
	}
	for _, p := range []past.Period{past.Always, past.Between(start-50*ms, start+800*ms)} {
		if got := r.report(p).Totals[0].Sums[past.ViolatedMost]; got != (5+499+5)*ms {
			t.Errorf("499 ms of violations under an epsilon of 5 ms may have taken %d ms of %v", got/ms, p)
		}
	}
}
