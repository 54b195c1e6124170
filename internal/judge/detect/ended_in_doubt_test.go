package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b's state is unknown from 50 to 300 ms, and a leaves at 200.
func TestAPredicateThatEndsInAGapEndsInDoubtWheneverItsRuleChanges(t *testing.T) {
	t.Parallel()
	for kind, source := range map[string]string{
		"pairs": "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['a*', b], when: a.ch == b.ch && a.ch != %d}]}",
		"all":   "{epsilon: 5ms, rules: [{name: r, over: all, processes: ['a*', b], size: 2, when: p.ch == %d}]}",
	} {
		for date := int64(199); date <= 201; date++ {
			t.Run(fmt.Sprint(kind, date), func(t *testing.T) {
				r := newRig(t, fmt.Sprintf(source, 8))
				r.send("a", 0, ch(1))
				r.send("b", 0, ch(2))
				r.beat(50, "a", "b")
				r.apply(fmt.Sprintf(source, 9), date)
				r.send("a", 200, ends)
				r.send("b", 300, ch(2), func(ev *event.Event) { ev.Gap = true })
				r.beat(400, "b")
				r.pass(5 * time.Second)
				last := slices.IndexFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Ended && len(v.Processes) == 2 })
				if last < 0 || r.verdicts[last].Reason != verdict.Gap {
					t.Errorf("verdict %d ends it, of\n%s", last, r.transcript())
				}
			})
		}
	}
}
