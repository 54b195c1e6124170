package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a starts in an outage, takes b's channel at 100 ms, and is first measured at 310. b is 40 ms fast until 60.
// An early message does not say whose clock is wrong, so only it leaves a's unmeasured readings in doubt.
func TestOnlyADisputeCutsAnIntervalOfAnOutageAtItsFirstBounds(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		writes   bool
		start    int64
		verdicts []string
	}{
		"no message":       {false, 100, []string{"clash uncertain skew 10-60", "clash clear 60-100", "clash proven 100 a/2 b/2"}},
		"an early message": {true, 310, []string{"clash uncertain skew 10-310", "clash proven 310 a/2 b/2"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, clash)
			sent := r.send("b", 40, ch(2), carried(40))
			if c.writes {
				r.send("a", 10, ch(1), carried(0), heard(sent))
			} else {
				r.send("a", 10, ch(1), carried(0))
			}
			r.send("b", 60, stepped(-40), ch(7), carried(0))
			r.send("a", 100, ch(7), carried(0))
			r.send("a", 200, carried(0))
			for at := int64(310); at < 700; at += 100 {
				r.send("b", at-5, sharpBounds)
				r.send("a", at, sharpBounds)
			}
			r.finish()
			r.expect(c.verdicts...)
			for _, v := range r.verdicts {
				if v.Status == verdict.Violated && v.Intervals[0].Start != t0+c.start*ms {
					t.Errorf("a is cited from %d ms", (v.Intervals[0].Start-t0)/ms)
				}
			}
		})
	}
}
