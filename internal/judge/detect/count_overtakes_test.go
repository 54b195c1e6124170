package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var groupsOfThree = []string{"processes: [a, b, c]", "processes: ['?'], size: 3", "processes: ['?']"}

// silenceBeforeCount has all three match from 1 s on, and c fall silent at 2.5 s. The rule becomes a count at 6 s. a and b
// match until 3 s, from 4 to 5.5 s, and from 7 to 9 s. Then a does again from 10 s on.
func silenceBeforeCount(t *testing.T, before, after string) *rig {
	r := groupRig(t, before)
	for _, process := range []string{"a", "b", "c"} {
		r.send(process, 0, ch(0), offBy(0))
		r.send(process, 1000, ch(1))
		r.send(process, 2500)
	}
	r.config.Rules = parse(t, "epsilon: 5ms\nrules: [{name: r, over: all, at_least: 2, "+after+", when: p.ch == 1}]")
	r.SetRules(r.config.Rules, t0+6000*ms)
	for i, at := range []int64{3000, 4000, 5500, 7000} {
		r.send("a", at, ch(int64(i%2)))
		r.send("b", at, ch(int64(i%2)))
	}
	r.send("b", 9000, ch(0))
	r.send("a", 9000, ch(0))
	r.send("a", 10_000, ch(1))
	r.beat(13_000, "a", "b")
	r.pass(10 * time.Second)
	return r
}

func TestACountDoesNotWaitBehindTheAllRuleThatItReplaces(t *testing.T) {
	for _, form := range []string{"", ", for: 1s"} {
		for _, before := range groupsOfThree {
			for _, after := range groupsOfThree {
				t.Run(before+" to "+after+form, func(t *testing.T) {
					expectCountToOvertake(t, before+form, after+form)
				})
			}
		}
	}
}

func expectCountToOvertake(t *testing.T, before, after string) {
	r := silenceBeforeCount(t, before, after)
	violatedAt := func(at int64) func(*verdict.Verdict) bool {
		return func(v *verdict.Verdict) bool { return v.Status == verdict.Violated && (v.From-t0)/ms == at }
	}
	if !slices.ContainsFunc(r.verdicts, violatedAt(7000)) {
		t.Fatalf("the violation of a and b has no verdict after 10 s:\n%s", r.transcript())
	}
	r.expectAmong("r uncertain gap 2500-6000")
	if first := r.AppendLingering(r.Frontiers())[0]; first.ViolatedTo < t0+6000*ms {
		t.Errorf("readers take the name to have come only to %d ms", (first.ViolatedTo-t0)/ms)
	}
	told := len(r.verdicts)
	r.beat(14_000, "a", "b", "c")
	r.pass(12 * time.Second)
	late := r.verdicts[told:]
	if i := slices.IndexFunc(late, violatedAt(4000)); i < 0 || !past.Late(late[i]) || past.Extent(late[i]).To > t0+5501*ms {
		t.Errorf("the violation that c's return shows:\n%s", r.transcript())
	}
	if !slices.ContainsFunc(late, violatedAt(10_000)) {
		t.Errorf("the count misses the violation of a and c:\n%s", r.transcript())
	}
	if slices.ContainsFunc(late, func(v *verdict.Verdict) bool { return !past.Late(v) && v.From < t0+9000*ms }) {
		t.Errorf("the old version publishes in the count's time:\n%s", r.transcript())
	}
}

func TestACountThatIsNotYetDueMakesNoGap(t *testing.T) {
	r := groupRig(t, groupsOfThree[0])
	for _, process := range []string{"a", "b", "c"} {
		r.send(process, 0, ch(0))
	}
	r.config.Rules = parse(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+anyTwoOfThree+", when: p.ch == 1}]")
	r.SetRules(r.config.Rules, t0+60_000*ms)
	r.beat(10_000, "a", "b")
	r.pass(10 * time.Second)
	r.beat(11_000, "a", "b", "c")
	r.pass(2 * time.Second)
	if slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status != verdict.Clear }) {
		t.Error(r.transcript())
	}
}

func TestAnOvertakenVersionGivesItsGapOnce(t *testing.T) {
	for _, before := range groupsOfThree {
		r := silenceBeforeCount(t, before, before)
		told := len(r.verdicts)
		r.Retire("c")
		r.beat(14_000, "a", "b")
		r.pass(12 * time.Second)
		if slices.ContainsFunc(r.verdicts[told:], func(v *verdict.Verdict) bool { return v.From < t0+6000*ms }) {
			t.Errorf("%s:\n%s", before, r.transcript())
		}
	}
}
