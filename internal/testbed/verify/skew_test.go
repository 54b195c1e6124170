package verify

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestNothingIsDecidedOnClocksOverEpsilonApart(t *testing.T) {
	const hair = 50 * time.Microsecond
	for name, test := range map[string]struct {
		skew              time.Duration
		measured, drifted bool
		broken            bool
	}{
		"measured, just within":         {skew: epsilon - hair, measured: true},
		"measured, just over":           {skew: epsilon + hair, measured: true, broken: true},
		"measured, just over, drifting": {skew: -epsilon - hair, measured: true, drifted: true, broken: true},
		"declared, after a small step":  {skew: epsilon + spread - hair},
		"declared, after a large step":  {skew: epsilon + spread + hair, broken: true},
		"declared, in an unseen drift":  {skew: 8 * ms, drifted: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := scene()
			p, during := c.predicates[0], window{at(2000), at(5000)}
			// Each clock has half of the skew, so neither is epsilon from true time.
			for i, offset := range []int64{int64(test.skew / 2), int64(-test.skew / 2)} {
				// The clock has just gained its error, far faster than max_drift allows.
				c.add(c.processes[i], &fact{incarnation: 1, reading: during.from - int64(ms), at: during.from - int64(ms), exact: true}, nil)
				for _, at := range []int64{during.from, during.to} {
					c.add(c.processes[i], &fact{incarnation: 1, reading: at + offset, at: at, exact: true}, nil)
				}
			}
			c.periods = periods{{during, badClock, 0}}
			if test.drifted {
				c.periods = append(c.periods, period{during, drifting, 0})
			}
			p.checkSkew(&arrival{at: at(5000), Verdict: &verdict.Verdict{Status: verdict.Clear, From: at(2200), To: at(2900), Measured: test.measured}})
			if c.findings.anyBroken() != test.broken {
				t.Errorf("it found %+v", c.findings.outcomes())
			}
		})
	}
}
