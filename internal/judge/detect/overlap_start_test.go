package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestARestartOnASlowClockDoubtsNoTimeBeforeTheNameBegan(t *testing.T) {
	t.Parallel()
	r := newRig(t, "{epsilon: 5ms, rules: [{name: clash, processes: [a, b], over: pairs, when: a.ch == b.ch}]}")
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(7))
	r.beat(3000, "a", "b")
	r.pass(3 * time.Second)
	r.send("a", -86_400_000, restarted, ch(1))
	r.finish()
	for _, v := range r.verdicts {
		if v.From < t0 {
			t.Fatal(r.transcript())
		}
	}
}

func TestALateRunThatBeganBeforeItsNamesFirstEventGetsAVerdict(t *testing.T) {
	t.Parallel()
	for _, form := range []string{"over: pairs, when: a.ch == b.ch", "over: all, when: p.ch == 7", "over: all, at_least: 2, when: p.ch == 7"} {
		for _, group := range []string{"[a, b]", "['?']"} {
			for _, wait := range []time.Duration{0, 6 * time.Second} {
				r := newRig(t, "{epsilon: 5ms, rules: [{name: clash, processes: "+group+", "+form+"}]}")
				r.send("b", 0, ch(7))
				r.send("a", 6000, ch(1))
				r.beat(10_000, "a", "b")
				r.pass(wait)
				r.send("a", 0, restarted, ch(1))
				r.send("a", 2000, ch(7))
				r.send("a", 3000, ch(1))
				r.beat(12_000, "a", "b")
				r.finish()
				if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool {
					return v.Reason == verdict.Gap && v.From <= t0+2000*ms && v.To >= t0+3000*ms
				}) {
					t.Errorf("%s over %s, after %v: nothing covers the clash from 2 s to 3 s:\n%s", form, group, wait, r.transcript())
				}
			}
		}
	}
}
