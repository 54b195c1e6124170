package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b is 40 ms fast until 60 ms. The rules change at 1000, and b takes a channel at 1001, which a has had since 900.
func TestALaggingPartnersOldSkewHidesNothingAtAChangeOfRules(t *testing.T) {
	t.Parallel()
	for rule, source := range map[string]string{
		"clash": strings.Replace(clash, "a.ch == b.ch", "a.ch == b.ch && a.ch != 100", 1),
		"added": strings.Replace(clash, "clash", "added", 1),
	} {
		for _, c := range []struct{ leaves, lags bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			t.Run(fmt.Sprintf("%s %+v", rule, c), func(t *testing.T) {
				r, right := newRig(t, clash), measured(-2000, 2000)
				r.send("a", 0, ch(1), right)
				r.send("b", 40, ch(2), measured(38_000, 42_000))
				r.send("a", 900, ch(7), right)
				r.send("a", 950, right)
				if c.leaves {
					r.send("a", 999, ch(1), right)
				}
				r.send("a", 1100, ch(1), right)
				if c.lags {
					r.apply(source, 1000)
				}
				r.send("b", 60, stepped(-40), right)
				r.send("b", 980, right)
				if !c.lags {
					r.apply(source, 1000)
				}
				r.send("b", 1001, ch(7), right)
				r.send("b", 1100, right)
				r.finish()
				var starts []int64
				for _, v := range r.verdicts {
					if v.Status == verdict.Violated && v.Rule == rule {
						starts = append(starts, (v.Intervals[0].Start-t0)/ms)
					}
				}
				if len(starts) != 1 || starts[0] != 900 {
					t.Errorf("a is cited from %v ms, in\n%s", starts, r.transcript())
				}
			})
		}
	}
}
