package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// At a handover, the new judge may prove a stretch that the old one has ended.
func TestAProofThatComesAfterItsStretchHasEndedIsNoSecondViolation(t *testing.T) {
	r, own, via := newRig(t, vfs.NewMem(1), "d"), pair(0, "lasting"), pair(1, "lasting/via/proof")
	via.Processes = own.Processes
	possible := violation(own, origin, 100*ms)
	possible.Proven = false
	r.publish(possible, span(own, verdict.None, origin+minute, origin+2*minute), violation(via, origin, 100*ms))
	for _, p := range []past.Period{past.Always, past.Between(origin-ms, origin+minute+ms)} {
		if got := r.report(p).Totals[0].Sums; got[past.Violations] != 1 || got[past.Proven] != 1 {
			t.Errorf("the sums are %v", got)
		}
	}
}

func TestAViolationStandsUntilItsPredicatesNextVerdict(t *testing.T) {
	r, own := newRig(t, vfs.NewMem(1), "d"), pair(0, "clash")
	r.publish(span(own, verdict.None, origin-minute, origin), violation(own, origin, ms), violation(pair(1, "other"), origin+ms, ms))
	r.catchUp()
	if v, err := r.Standing(own); err != nil || v == nil || v.From != origin {
		t.Errorf("what stands is %+v, %v", v, err)
	}
	r.publish(span(own, verdict.Gap, origin+minute, origin+2*minute))
	r.catchUp()
	if v, err := r.Standing(own); err != nil || v != nil {
		t.Errorf("after a gap, what stands is %+v, %v", v, err)
	}
}
