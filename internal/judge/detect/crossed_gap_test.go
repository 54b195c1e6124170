package detect_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b's gap ends after a's change, though it is dated before. At each moment the rule holds, or b's state is unknown.
func TestNoTimeIsClearBetweenAGapsEndAndAChangeThatCrossedIt(t *testing.T) {
	for form, rule := range bothOn5 {
		t.Run(form, func(t *testing.T) {
			r := crossingRig(t, rule)
			r.send("a", 100, ch(5))
			r.send("b", 100, ch(5))
			r.send("b", 150)
			r.send("b", 198, ch(5), heard(r.send("a", 200, ch(5))), func(ev *event.Event) { ev.Gap = true })
			r.beat(300, "a", "b")
			r.finish()
			if form == "count" {
				r.expect("r proven 100 a/1 b/1", "r uncertain gap 150-200", "r proven 200 a/2 b/3")
				return
			}
			bug := knownbug.Open(t, "clear-after-crossed-gap")
			if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear && v.From < v.To }) {
				bug.Shows("some time is clear:\n%s", r.transcript())
			}
		})
	}
}
