package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestALateRunThatBeganBeforeItsNamesFirstEventGetsAVerdict(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "overlap-before-first-event")
	r := newRig(t, "{epsilon: 5ms, rules: [{name: clash, processes: [a, b], over: pairs, when: a.ch == b.ch}]}")
	r.send("b", 0, ch(7))
	r.send("a", 6000, ch(1))
	r.beat(10_000, "a", "b")
	r.send("a", 0, restarted, ch(1))
	r.send("a", 2000, ch(7))
	r.send("a", 3000, ch(1))
	r.beat(12_000, "a", "b")
	r.finish()
	for _, v := range r.verdicts {
		if v.Status != verdict.Clear && v.From < t0+3000*ms && max(v.From, v.To) > t0+1900*ms {
			return
		}
	}
	bug.Shows("nothing covers the clash from 2 s to 3 s: %s", r.transcript())
}
