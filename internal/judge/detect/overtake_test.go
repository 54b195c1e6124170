package detect_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b falls silent, and the rule then leaves it out. Later it returns, and shows a violation from before the change.
func TestASilentMemberHoldsUpNoVersionThatLeavesItOut(t *testing.T) {
	for _, form := range []string{"processes: ['a*']", "processes: [a1, a2]", "processes: ['a*'], at_least: 2"} {
		r := groupRig(t, "processes: ['*']")
		for _, process := range []string{"a1", "a2", "b"} {
			r.send(process, 0, ch(0))
		}
		r.SetRules(parse(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+form+", when: p.ch == 1}]"), t0+2000*ms)
		for i, at := range []int64{1000, 1500, 3000, 3500} {
			r.send("a1", at, ch(int64(1-i%2)))
			r.send("a2", at, ch(int64(1-i%2)))
		}
		r.pass(9 * time.Second)
		r.expectAmong(" 3000 a1/4 a2/4")
		r.send("b", 900, ch(1))
		r.beat(10_000, "a1", "a2", "b")
		r.pass(12 * time.Second)
		if r.expectAmong(" 1000 a1/2 a2/2 b/2"); len(r.certainties()) != 2 {
			t.Errorf("%s:\n%s", form, r.transcript())
		}
	}
}

// overtakeAndReturn has b end at 1.5 s, and say so only after a rule over a1 and a2 has passed the change at 4 s.
// Those two match from 1 s on, and again by another state from 3 s.
func overtakeAndReturn(t *testing.T, before, after string) *rig {
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['*'], when: p.ch > 0"+before+"}]")
	for _, process := range []string{"a1", "a2", "b"} {
		r.send(process, 0, ch(0), offBy(0))
	}
	r.SetRules(parse(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['a*'], "+after+"}]"), t0+4000*ms)
	for _, at := range []int64{1000, 3000} {
		r.send("a1", at, ch(at))
		r.send("a2", at, ch(at))
	}
	r.beat(9000, "a1", "a2")
	r.pass(12 * time.Second)
	r.send("b", 1500, ends)
	r.beat(12_000, "a1", "a2")
	r.pass(12 * time.Second)
	return r
}

func TestAnOvertakenVersionKeepsToItsOwnTime(t *testing.T) {
	for _, form := range []string{"", ", for: 1s"} {
		for _, when := range []string{"p.ch > 0", "p.ch < 0"} {
			r := overtakeAndReturn(t, form, "when: "+when+form)
			var late past.Period
			for _, v := range r.verdicts {
				if v.Status == verdict.Violated && past.Late(v) {
					late = late.Join(past.Extent(v))
				} else if v.Ended && v.From >= t0+4000*ms {
					t.Errorf("%s%s: the old version ends the new one's time", when, form)
				}
			}
			if !late.Within(past.Between(t0+1500*ms, t0+4000*ms)) || late.Length() < 2490*ms {
				t.Errorf("%s%s: violated from %d to %d ms:\n%s", when, form, (late.From-t0)/ms, (late.To-t0)/ms, r.transcript())
			}
		}
	}
}

func TestAnOvertakenVersionKeepsItsDoubt(t *testing.T) {
	overtakeAndReturn(t, ", for: 1m", "when: p.ch < 0").expectAmong("r/via/a1 uncertain gap 1500-4000")
}
