package detect_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b's ranges are at first 3.5 ms wide, which shows skew and is not fine. They then widen to 5.6 ms.
func TestALaterRuleKeepsSkewThatNoFineMeasurementShowed(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch == 7"} {
		for slow, want := range map[int64]verdict.Status{6000: verdict.Uncertain, 3000: verdict.Clear} {
			for _, expired := range []bool{false, true} {
				r := newRig(t, strings.Replace(clash, "[a, b]", "[x, y]", 1))
				for at := int64(0); at <= 14_000; at += 100 {
					path := 1750 + min(at/8, 1050)
					r.saveAll([]*event.Event{r.draft("a", at, ch(1), measured(-100, 100)), r.draft("b", at-slow/1000, ch(2), measured(-slow-path, -slow+path))})
					if at == 12_000 && expired {
						r.expire()
					}
					if at == 12_000 {
						r.apply("epsilon: 5ms\nrules:\n  - {name: later, processes: [a, b], "+rule+"}\n", 12_250)
					}
				}
				r.finish()
				if len(r.verdicts) == 0 || slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != want }) {
					t.Errorf("%s, with b %d µs slow, is not %v:\n%s", rule, slow, want, r.transcript())
				}
			}
		}
	}
}
