package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// a is 7 ms fast until 200 ms, and its message at 100 ms is early. The one at 250 ms is not. From 600 ms on, b has only carried bounds.
func TestANewRuleRevivesNoDisputeThatItsAnswerEnded(t *testing.T) {
	t.Parallel()
	carried := func(ev *event.Event) {
		m := &ev.Measured
		m.N, m.Bounds[1] = 2, event.Bound{Ref: m.Bounds[0].Ref, Range: event.Range{Lo: -3 * ms / 2, Hi: 3 * ms / 2}}
		m.Bounds[0].Ref = event.CarriedRef
	}
	for _, kind := range []string{"pairs", "all"} {
		r := newRig(t, ruleOver("pairs", "old", []string{"a", "x"}))
		for at := int64(0); at <= 1000; at += 50 {
			fast := 7 - from(250, 7)(at)
			b := []func(*event.Event){around(0, 100), ch(2)}
			if sent := r.send("a", at+fast, around(fast, 100), ch(1)); at == 100 || at == 250 {
				b = append(b, heard(sent))
			}
			if at >= 600 {
				b = append(b, carried)
			}
			if r.send("b", at, b...); at == 700 {
				r.apply(ruleOver(kind, "new", pairAnd(0)), 720)
			}
		}
		r.finish()
		r.expectAt(800, verdict.Clear)
	}
}
