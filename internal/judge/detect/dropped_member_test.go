package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

// c closes in a violation, and the rule then drops it.
func TestReadersKnowHowFarADroppedMembersLastViolationWent(t *testing.T) {
	for _, form := range []string{"over: all, when: p.ch == 1", "over: pairs, when: a.ch == b.ch", "over: all, for: 1s, when: p.ch == 1"} {
		source := "epsilon: 5ms\nrules: [{name: r, " + form + ", processes: [a, b"
		r := newRig(t, source+", c]}]")
		for _, process := range []string{"a", "b", "c"} {
			r.send(process, 0, ch(1))
		}
		r.send("c", 4000, ends)
		r.SetRules(parse(t, source+"]}]"), t0+6000*ms)
		r.beat(20_000, "a", "b")
		r.pass(12 * time.Second)
		if !slices.ContainsFunc(r.AppendLingering(r.Frontiers()), func(f detect.Frontier) bool {
			return slices.Contains(f.Processes, "c") && (f.ViolatedTo-t0)/ms == 4000 && !f.Ongoing && f.Undecided.Empty()
		}) {
			t.Errorf("%s: nothing ends the violation of c", form)
		}
	}
}
