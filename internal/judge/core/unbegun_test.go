package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A change at 5 s takes c off the list, or leaves it to a pattern. Its first events, from 1 s on, come 10 s later. It violates the rule from 3 s to 4 s.
func TestAGroupsTimeHasVerdictsIfAMemberBeginsLateAndIsUnlistedMeanwhile(t *testing.T) {
	forms := []string{"", "for: 500ms, ", "at_least: 3, ", "at_least: 3, for: 500ms, "}
	for i, form := range slices.Concat(forms, forms) {
		rule := "over: all, " + form + "processes: [a, b, %s], when: p.ch == 1"
		s := coretest.NewStory(t, ruleOf("", fmt.Sprintf(rule, "c")))
		s.SetRules(ruleOf("", fmt.Sprintf(rule, []string{"d", "'c*'"}[i/len(forms)])), label(5000))
		for at := int64(0); at < 20_000; at += 1000 {
			for _, name := range []string{"a", "b", "d"} {
				s.Send(name, at, map[int64]int64{0: 2, 2000: 1, 4000: 2}[at])
			}
			if at == 15_000 {
				s.Save(coretest.FrameOf(s.Draft("c", 1000, 2)), coretest.FrameOf(s.Draft("c", 3000, 1)), coretest.FrameOf(s.Draft("c", at, 0)))
			}
			s.Pass(time.Second)
		}
		for _, at := range []int64{1100, 1900, 2500, 3500, 4500, 4900} {
			spans := len(covering(s, verdict.Clear, 3, at)) + len(covering(s, verdict.Uncertain, 3, at))
			if violations := len(covering(s, verdict.Violated, 3, at)); at == 3500 && (violations != 1 || len(covering(s, verdict.Clear, 3, at)) > 0) || at != 3500 && (violations > 0 || spans != 1) {
				t.Errorf("%sat %d: %q", form, at, timelines(s))
				break
			}
		}
	}
}

// The pair may have violations until the change, so it ends only when b's time before that is known.
func TestAPairWhoseSilentMemberIsDroppedEndsWithTheWait(t *testing.T) {
	for _, returns := range []bool{true, false} {
		const rule = "over: pairs, processes: [a, %s], when: a.ch == b.ch"
		s := coretest.NewStory(t, ruleOf("", fmt.Sprintf(rule, "b")))
		s.Send("a", 0, 1)
		s.Send("b", 0, 2)
		beat(s, 3000, "b")
		s.SetRules(ruleOf("", fmt.Sprintf(rule, "c")), label(5000))
		beat(s, 600_000, "a")
		s.Pass(10 * time.Minute)
		want := "clear 0-2995, uncertain gap 2995-5000 ended"
		if returns {
			want = "clear 0-4000, proven 4000, clear 5000-5000 ended"
			s.Send("b", 4000, 1)
			beat(s, 600_000, "b")
		} else {
			s.Leave("b", label(600_000))
			s.Pass(time.Second)
		}
		expect(s, "clash ab", want)
	}
}
