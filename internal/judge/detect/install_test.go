package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func (r *rig) apply(source string, from int64) int64 {
	r.config.Rules = parse(r, source)
	effective := r.SetRules(r.config.Rules, t0+from*ms)
	r.settle()
	r.restore()
	return effective
}

func TestChangedRuleTakesOverAtTheStatedTime(t *testing.T) {
	r := started(t, clash)
	r.beat(100, "a", "b")
	r.apply(strings.NewReplacer("==", "<", "5ms", "2ms").Replace(clash), 150)
	r.beat(200, "a", "b")
	r.expect("clash clear 0-150", "clash proven 150 a/1 b/1")
	if old, changed := r.verdicts[0].Epsilon, r.verdicts[1].Epsilon; old != 5*time.Millisecond || changed != 2*time.Millisecond {
		t.Fatalf("judged under %v and %v", old, changed)
	}
}

func TestChangeIsLaterThanAllDecidedAndSparesOtherPredicates(t *testing.T) {
	r := started(t, clash)
	r.send("c", 0, ch(1))
	r.send("b", 10, ch(1))
	r.beat(100, "a", "b", "c")
	if effective := r.apply(strings.Replace(clash, "[a, b]", "[a, b], [b, c]", 1), 50); effective != t0+100*ms+1 {
		t.Fatalf("takes effect at %d", effective)
	}
	r.beat(200, "a", "b", "c")
	r.expect("clash clear 0-10", "clash proven 10 a/1 b/2", "clash proven 100 b/2 c/1")
}

func TestPatternsPickUpNewProcesses(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: two, over: pairs, processes: ['db-*'], when: a.ch == b.ch}\n"+
		"  - {name: every, over: all, processes: ['db-*'], when: p.ch == 1}\n")
	r.send("db-1", 0, ch(2))
	r.send("web", 0, ch(2))
	r.beat(100, "db-1", "web")
	r.send("db-2", 100, ch(1))
	r.send("db-1", 150, ch(1))
	r.beat(200, "db-1", "db-2")
	r.pass(7 * time.Second)
	r.expect("two clear 100-150", "two proven 150 db-1/3 db-2/1", "every clear 0-100", "every clear 100-150", "every possible 150 db-1/3 db-2/1")
}

func TestIdlePredicatesOfALargeGroupWakeAtOnceForAChange(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b"}
	for i := range 210 {
		names = append(names, fmt.Sprint("absent-", i))
	}
	r := started(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, when: a.ch == b.ch, processes: ["+strings.Join(names, ", ")+"]}\n")
	r.beat(10, "a", "b")
	r.beat(3000, "a", "b")
	r.pass(1100 * time.Millisecond)
	r.expect("clash clear 0-3000")
	r.send("b", 3100, ch(1))
	r.beat(3200, "b", "a")
	r.expect("clash clear 0-3100", "clash proven 3100 a/1 b/4")
}

func TestWideRuleOverThousandsTestsFewPairs(t *testing.T) {
	t.Parallel()
	for name, bounds := range map[string]func(*event.Event){"measured": measured(-50, 50), "declared": func(*event.Event) {}} {
		t.Run(name, func(t *testing.T) {
			names := make([]string, 5000)
			for i := range names {
				names[i] = fmt.Sprint("p", i)
			}
			r := newRig(t, strings.Replace(everyone, "a, b", strings.Join(names, ", "), 1))
			// All hold channel 7 from 10 ms and again from 200 ms, but one lets go at
			// 10 ms the first time, so only the second overlap is certain.
			for _, round := range []struct{ at, channel, first int64 }{{0, 1, 1}, {10, 7, 7}, {10, 7, 1}, {100, 1, 1}, {200, 7, 7}, {300, 1, 1}, {400, 1, 1}} {
				r.offer(frameOf(r.draft(names[0], round.at, ch(round.first), bounds)))
				for _, name := range names[1:] {
					r.offer(frameOf(r.draft(name, round.at, ch(round.channel), bounds)))
				}
				r.settle()
			}
			r.finish()
			var got []string
			for _, v := range r.verdicts {
				if len(v.Intervals) == len(names) {
					got = append(got, fmt.Sprint((v.From-t0)/ms, v.Proven, v.Measured))
				}
			}
			if want := fmt.Sprintf("[10 false %t 200 true %[1]t]", name == "measured"); fmt.Sprint(got) != want {
				t.Fatalf("got %v, want %s", got, want)
			}
		})
	}
}

func TestPatternCannotOverfillAPairsRule(t *testing.T) {
	t.Parallel()
	r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [v*], when: a.ch == b.ch}]}")
	r.config.Owns = func(string, []string) bool { return false }
	r.Detector = detect.New(r.config)
	for i := range rules.MaxPairGroup {
		r.offer(frameOf(r.draft(fmt.Sprint("v", i), 0)))
	}
	for process, want := range map[string]track.Status{"v0": track.Saved, "other": track.Saved, "v-new": track.Malformed} {
		if got := r.offer(frameOf(r.draft(process, 1))); got.Status != want {
			t.Errorf("%s is %v: %v", process, got.Status, got.Err)
		}
	}
}

func TestChangeReplacesOneThatHasYetToApply(t *testing.T) {
	const tomorrow = 86_400_000
	r := started(t, clash)
	r.send("c", 0, ch(1))
	r.beat(100, "a", "b", "c")
	wider := strings.Replace(clash, "[a, b]", "[a, b], [b, c]", 1)
	r.apply(strings.Replace(wider, "==", "<", 1), tomorrow)
	r.beat(120, "a", "b", "c")
	if effective := r.apply(strings.Replace(wider, "==", "<", 1), 150); effective != t0+150*ms {
		t.Errorf("takes effect at %d ms", (effective-t0)/ms)
	}
	r.beat(200, "a", "b", "c")
	r.expect("clash clear 0-150", "clash proven 150 a/1 b/1", "clash proven 150 b/1 c/1")
}

func TestChangeThatHasYetToApplyHoldsNothingBack(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	const both = clash + "  - {name: every, over: all, processes: [a, b], when: p.ch == 1}\n"
	r := started(t, both)
	r.apply(strings.Replace(both, "5ms", "2ms", 1), 100_000)
	size := 0
	for at := int64(100); at <= 50_000; at += 100 {
		r.send("a", at, measured(-50-at%300/10, 50))
		if r.send("b", at, measured(-50, 50)); at == 10_000 {
			size = len(r.Checkpoint(nil))
		}
	}
	if grown := len(r.Checkpoint(nil)); grown > size+100 {
		t.Errorf("the state grew from %d to %d bytes", size, grown)
	}
	for id, need := range r.Needs(nothingIsEnough) {
		if r.Expire(id, need); need < 490 {
			t.Errorf("process %d is needed from position %d of 501", id, need)
		}
	}
	r.send("b", 100_100, ch(1))
	r.beat(100_200, "a", "b")
	if got := r.transcript(); !strings.Contains(got, "clash proven 100100") || !strings.Contains(got, "every proven 100100") {
		t.Error(got)
	}
}

func TestCrowdThatJoinsAWideRuleLeavesFewPredicates(t *testing.T) {
	const processes = 300
	r := newRig(t, "{epsilon: 5ms, rules: [{name: every, over: all, processes: [v*], when: p.ch == 1}]}")
	for i := range int64(processes) {
		r.offer(frameOf(r.draft(fmt.Sprint("v", i), i, ch(1))))
		r.settle()
	}
	if n := r.Report(0).Predicates; n > processes/4 {
		t.Errorf("%d predicates are live", n)
	}
	for i := range processes {
		r.offer(frameOf(r.draft(fmt.Sprint("v", i), 1000)))
	}
	r.pass(7 * time.Second)
	if !slices.ContainsFunc(r.verdicts, func(v *verdict.Verdict) bool { return len(v.Intervals) == processes }) {
		t.Error("the whole group's violation is missing")
	}
}

func TestAPendingChangeKeepsNoProcessFromARuleThatItDoesNotTouch(t *testing.T) {
	const kept = "epsilon: 5ms\nrules:\n  - {name: kept, over: pairs, processes: ['*'], when: a.ch == b.ch}\n"
	r := newRig(t, kept)
	r.send("a", 0, ch(1))
	r.config.Rules = parse(t, kept+"  - {name: new, over: pairs, processes: [x, y], when: a.ch == b.ch}\n")
	r.SetRules(r.config.Rules, t0+86_400_000*ms)
	r.send("b", 10, ch(1))
	r.beat(50, "a", "b")
	r.expect("kept proven 10 a/1 b/1")
}

func TestARuleThatBeginsInASkewWindowMatchesAllThatFollowsIt(t *testing.T) {
	const source = clash + "refute: false\n"
	good, bad := measured(-50, 50), measured(19_950, 20_050)
	for _, changed := range []string{source, strings.Replace(source, "a.ch == b.ch", "b.ch == a.ch", 1)} {
		r := newRig(t, source)
		r.send("a", 0, ch(1), good)
		r.send("b", 0, ch(2), good)
		r.send("a", 100, good)
		r.apply(changed, 130)
		r.send("a", 170, ch(7), bad)
		r.send("b", 197, ch(7), good)
		r.send("b", 199, ch(2), good)
		r.send("a", 200, good)
		r.send("a", 300, good)
		r.send("b", 300, good)
		r.finish()
		if got := violationsOf(r); !slices.Equal(got, []string{"clash possible 200 a/3 b/2"}) {
			t.Errorf("under\n%sfound %q", changed, got)
		}
	}
}
