package detect_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestALargeAllRuleCitesAWitnessWhileReceiptsAreLeftToComb(t *testing.T) {
	group := pairAnd(18)
	r := newRig(t, ruleOver("all", "down", group))
	for _, process := range group {
		r.offer(frameOf(r.draft(process, 0, ch(0), coarseBounds)))
		r.offer(frameOf(r.draft(process, 100, ch(-1), coarseBounds)))
		r.offer(frameOf(r.draft(process, 200, ch(0), coarseBounds)))
	}
	fast := r.draft("d", day)
	r.offer(frameOf(fast))
	r.offer(frameOf(r.draft("a", 500, coarseBounds)))
	r.offer(frameOf(r.draft("a", 600, coarseBounds, heard(fast))))
	for _, process := range group {
		r.offer(frameOf(r.draft(process, 1000, coarseBounds)))
		r.offer(frameOf(r.draft(process, 2000, coarseBounds)))
	}
	for steps, more := 0, true; more; steps++ {
		if more, _ = r.Step(); steps == 100 {
			t.Fatal("it never rests")
		}
	}
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Violated }) {
		t.Errorf("the outage is not reported:\n%s", r.transcript())
	}
}

func TestAnAllRuleUnderDraggedHLCsPassesAChangeThatAMemberHasJustPassed(t *testing.T) {
	for _, change := range []string{"rules", "members"} {
		t.Run(change, func(t *testing.T) {
			source := ruleOver("all", "down", []string{"'[abc]*'"})
			source = strings.Replace(source, "over: all", "over: all, size: 2", 1)
			r, clock := newRig(t, source), measured(-50, 50)
			r.beginOn(clock, "a", "b", "c")
			fast := r.send("d", day)
			if change == "rules" {
				r.config.Rules = parse(t, strings.Replace(source, "-1", "-2", 1))
				r.SetRules(r.config.Rules, t0+500*ms)
			}
			r.send("a", 600, clock, heard(fast))
			if change == "rules" {
				r.send("c", 600, clock)
			} else {
				r.send("c", 500, clock, ends)
			}
			r.offer(frameOf(r.draft("b", 502, clock)))
			r.settle()
			for at := int64(1000); at <= 8000; at += 1000 {
				r.beatOn(clock, at, "a", "b")
				if change == "rules" {
					r.send("c", at, clock)
				}
				r.pass(time.Second)
			}
			r.expectAt(2000, verdict.Clear)
		})
	}
}
