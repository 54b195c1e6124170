package detect_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// lastingForms are rules that hold while a and b are on channels below 10.
var lastingForms = map[string]string{
	"neighbours":  "over: neighbours, when: a.ch < 10 && b.ch < 10",
	"pattern":     "over: pairs, processes: ['?'], when: a.ch < 10 && b.ch < 10",
	"all":         "over: all, processes: [a, b], when: p.ch < 10",
	"sized group": "over: all, processes: ['?'], size: 2, when: p.ch < 10",
	"count":       "over: all, processes: [a, b], at_least: 2, when: p.ch < 10",
}

func lastingRule(form, duration string) string {
	return fmt.Sprintf("epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: r, for: %s, %s}\n", duration, form)
}

func inEachForm(t *testing.T, duration string, story func(r *rig, form string)) {
	t.Helper()
	for name, form := range lastingForms {
		t.Run(name, func(t *testing.T) { story(newRig(t, lastingRule(form, duration)), form) })
	}
}

// within reports an offset of so many microseconds either way.
func within(micros int64) func(*event.Event) {
	return func(ev *event.Event) {
		ev.HasOffset, ev.Offset = true, event.Range{Lo: -1000 * micros, Hi: 1000 * micros}
	}
}

func TestAStretchIsJudgedByItsWholeLength(t *testing.T) {
	for end, want := range map[int64][]string{
		117: {"r clear 0-300"},
		119: {"r clear 0-100", "r possible 100 a/1 b/2", "r clear 119-300"},
		121: {"r clear 0-100", "r possible 100 a/1 b/2", "r clear 121-300"},
		122: {"r clear 0-100", "r proven 100 a/1 b/2", "r clear 122-300"},
	} {
		inEachForm(t, "20ms", func(r *rig, _ string) {
			r.send("a", 0, ch(1), within(1000))
			r.send("b", 0, ch(10), within(1000))
			r.send("b", 100, ch(1))
			r.send("a", 105, ch(2))
			r.send("b", 106, ch(3))
			r.send("a", end, ch(10))
			r.beat(300, "a", "b")
			r.finish()
			r.expect(want...)
		})
	}
}

func TestABreakFarShorterThanEpsilonPartsTwoStretches(t *testing.T) {
	inEachForm(t, "20ms", func(r *rig, _ string) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(10))
		r.send("b", 100, ch(1))
		r.send("b", 114, ch(10))
		r.send("b", 114, ch(1))
		r.send("a", 115, ch(2))
		r.send("b", 128, ch(10))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("r clear 0-300")
	})
}

func TestTwoThatMoveTogetherMayHaveBrokenTheStretch(t *testing.T) {
	for name, c := range map[string]struct {
		micros, follows int64
		told            bool
		want            string
	}{
		"at once":             {100, 115, false, "possible"},
		"at once, exactly":    {0, 115, false, "proven"},
		"within the bounds":   {1000, 116, false, "possible"},
		"one after the other": {100, 116, false, ""},
		"when one is told so": {1000, 116, true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, lastingRule("over: neighbours, when: a.ch == b.ch", "20ms"))
			r.send("a", 0, ch(3), within(c.micros))
			r.send("b", 0, ch(1), within(c.micros))
			r.send("b", 100, ch(3))
			if moved := r.send("a", 115, ch(4)); c.told {
				r.send("b", c.follows, ch(4), heard(moved))
			} else {
				r.send("b", c.follows, ch(4))
			}
			r.send("b", 130, ch(1))
			r.beat(300, "a", "b")
			if r.finish(); c.want == "" {
				r.expect("r clear 0-300")
			} else {
				r.expect("r clear 0-100", "r "+c.want+" 100 a/1 b/2", "r clear 130-300")
			}
		})
	}
}

func TestAStretchThatCannotBeProvenIsPublishedInTime(t *testing.T) {
	r := newRig(t, lastingRule("over: neighbours, when: a.ch == b.ch", "1s"))
	for at := int64(0); at <= 7000; at += 500 {
		r.send("a", at, ch(at))
		r.send("b", at, ch(at))
	}
	r.expect("r possible 0 a/1 b/1")
}

func TestAMemberOfACountStandsInForAnother(t *testing.T) {
	for takeover, want := range map[int64][]string{
		112: {"r clear 0-100", "r proven 100 a/2", "r clear 130-300"},
		114: {"r clear 0-100", "r possible 100 a/2", "r clear 130-300"},
		116: {"r clear 0-100", "r possible 100 a/2", "r clear 130-300"},
		118: {"r clear 0-300"},
	} {
		r := newRig(t, lastingRule("over: all, processes: [a, b], at_least: 1, when: p.ch < 10", "20ms"))
		r.send("a", 0, ch(10), within(1000))
		r.send("b", 0, ch(10), within(1000))
		r.send("a", 100, ch(1))
		r.send("a", 115, ch(10))
		r.send("b", takeover, ch(1))
		r.send("b", 130, ch(10))
		r.beat(300, "a", "b")
		r.finish()
		r.expect(want...)
	}
}

func TestAShortStretchIsUncertainOnlyIfAGapCanCompleteIt(t *testing.T) {
	for back, want := range map[int64][]string{
		130: {"r clear 0-120", "r uncertain gap 120-130", "r clear 130-300"},
		170: {"r clear 0-100", "r uncertain gap 100-200", "r clear 200-300"},
	} {
		inEachForm(t, "100ms", func(r *rig, _ string) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(10))
			r.send("b", 100, ch(1))
			r.send("b", 120)
			r.send("b", back, ch(1), func(ev *event.Event) { ev.Gap = true })
			r.send("b", back+30, ch(10))
			r.beat(300, "a", "b")
			r.finish()
			r.expect(want...)
		})
	}
}

func TestAGapOfNoLengthClearsNeitherHalfOfAStretch(t *testing.T) {
	inEachForm(t, "100ms", func(r *rig, _ string) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(10))
		r.send("b", 100, ch(1))
		r.send("b", 160)
		r.send("b", 160, ch(1), func(ev *event.Event) { ev.Gap = true })
		r.send("b", 220, ch(10))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("r clear 0-100", "r uncertain gap 100-220", "r clear 220-300")
	})
}

func TestAMessageAgainstTheOrderOfClocksSpoilsNoProof(t *testing.T) {
	inEachForm(t, "100ms", func(r *rig, _ string) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(10))
		r.send("b", 100, ch(1))
		r.send("a", 159, ch(2), heard(r.send("b", 160, ch(2))))
		r.send("b", 220, ch(10))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("r clear 0-100", "r proven 100 a/1 b/2", "r clear 220-300")
	})
}

func TestAStretchOfHoursKeepsNoHistoryAndIsReportedOnce(t *testing.T) {
	const step = 600_000
	for duration, due := range map[string]int64{"0s": 1, "1h": 7} {
		inEachForm(t, duration, func(r *rig, _ string) {
			for n := range int64(13) {
				r.send("a", n*step, ch(n%7))
				r.send("b", n*step, ch(n%5))
				for process, pos := range r.Needs(nothingIsEnough) {
					if r.Expire(process, pos); int64(pos) < n-3 {
						r.Fatalf("after %d events, those from %d are needed", n, pos)
					}
				}
				if violated := r.Report(1).Violated == 1; violated != (n >= due) || len(r.verdicts) > 0 != violated {
					r.Fatalf("after %d steps it is violated: %t, with the verdicts\n%s", n, violated, r.transcript())
				}
			}
			if f := r.Frontiers()[0]; !f.Ongoing || f.ViolatedTo < t0+11*step*ms || f.Held.Width() < 10*step*ms {
				r.Errorf("the frontier is %+v", f)
			}
			r.send("a", 13*step, ch(10))
			r.beat(14*step, "a", "b")
			r.finish()
			r.expect("r proven 0 a/1 b/1", fmt.Sprintf("r clear %d-%d", 13*step, 14*step))
		})
	}
}

func TestOnlyTheUnbrokenPartOfAStretchSurelyHeld(t *testing.T) {
	r := newRig(t, lastingRule("over: neighbours, when: a.ch == b.ch", "20ms"))
	for _, at := range []int64{0, 50, 150} {
		r.send("a", at, ch(at), within(1000))
		r.send("b", at, ch(at), within(1000))
	}
	r.send("a", 160, ch(1))
	r.beat(300, "a", "b")
	r.finish()
	r.expect("r proven 0 a/1 b/1", "r clear 160-300")
	if got, want := r.verdicts[1].Held, (event.Range{Lo: t0 + 51*ms, Hi: t0 + 149*ms}); got != want {
		t.Errorf("it held for %v, want %v", got, want)
	}
}

func TestAChangeOfRulesClearsNoStretchThatItCuts(t *testing.T) {
	inEachForm(t, "100ms", func(r *rig, form string) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(10))
		r.config.Rules = parse(r, lastingRule(form, "110ms"))
		r.SetRules(r.config.Rules, t0+160*ms)
		r.send("b", 100, ch(1))
		r.send("b", 150, ch(2))
		r.send("b", 170)
		r.send("b", 220, ch(10))
		r.beat(300, "a", "b")
		r.finish()
		slices.SortStableFunc(r.verdicts, func(a, b *verdict.Verdict) int { return int(a.From - b.From) })
		r.expect("r clear 0-100", "r uncertain gap 100-160", "r uncertain gap 160-220", "r clear 220-300")
	})
}

func TestAStretchGoesOnThroughAChangeOfTopology(t *testing.T) {
	source := lastingRule(lastingForms["neighbours"], "100ms")
	r := newRig(t, source)
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(10))
	r.config.Rules = parse(r, strings.Replace(source, "[[a, b]]", "[[a, b], [c, d]]", 1))
	r.SetRules(r.config.Rules, t0+160*ms)
	r.send("b", 100, ch(1))
	r.send("b", 150, ch(2))
	r.send("b", 220, ch(10))
	r.beat(300, "a", "b")
	r.finish()
	r.expect("r clear 0-100", "r proven 100 a/1 b/2", "r clear 220-300")
}

func TestMembersThatKeepJoiningHideNoStretch(t *testing.T) {
	r := newRig(t, lastingRule("over: all, processes: ['?'], size: 1, when: p.ch < 10", "100ms"))
	for i, process := range []string{"a", "b", "c"} {
		r.send(process, int64(i)*40, ch(1))
	}
	r.send("a", 130, ch(10))
	r.beat(300, "a", "b", "c")
	r.finish()
	r.expect("r uncertain gap 0-40", "r uncertain gap 40-80", "r possible 80 a/1 b/1 c/1", "r clear 130-300")
}

func TestAStretchThatHingesOnARelayIsPublishedWhenThatIsSaved(t *testing.T) {
	r := newRig(t, lastingRule(lastingForms["neighbours"], "0s"))
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(10))
	r.send("a", 100, ch(10))
	relayed := r.draft("c", 101)
	r.send("b", 102, ch(1), heard(relayed))
	r.beat(300, "a", "b")
	r.pass(6 * time.Second)
	r.save(relayed)
	r.finish()
	if got := r.transcript(); !strings.Contains(got, "r uncertain relay 102-102 a/1 b/2") || !strings.Contains(got, "r/via/c possible 102 a/1 b/2") {
		t.Error(got)
	}
}

func TestAStretchGoesWithItsPredicateWhenAShardSplits(t *testing.T) {
	for keeps, want := range map[bool]int{true: 1, false: 0} {
		inEachForm(t, "100ms", func(r *rig, _ string) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(1))
			r.send("b", 50, ch(2))
			r.beat(80, "a", "b")
			r.config.Owns = func(string, []string) bool { return keeps }
			r.restore()
			r.Divide(keeps)
			r.send("b", 120, ch(10))
			r.beat(300, "a", "b")
			r.finish()
			if got := r.transcript(); strings.Count(got, "r proven 0 a/1 b/1\nr clear 120-300") != want || len(r.verdicts) != 2*want {
				r.Errorf("the half that keeps it (%t) gives\n%s", keeps, got)
			}
		})
	}
}

func TestNoStretchIsProvenWhileAMemberThatFailsTheRuleMayHaveBeenThere(t *testing.T) {
	for name, c := range map[string]struct {
		server               func(*event.Event)
		joins, leaves, until int64
	}{
		"it is heard of before it joins":          {asItIs, 1220, 0, 1100},
		"only its own offset makes it join late":  {offset(-300_010, -299_990), 900, 0, 1050},
		"only its own offset makes it leave soon": {offset(299_990, 300_010), 0, 1150, 1050},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, lastingRule(lastingForms["sized group"], "3ms"))
			r.send("a", 0, ch(10))
			r.send("b", 0, ch(1))
			closes := []func(*event.Event){ch(10)}
			if joined := r.send("c", c.joins, ch(10), c.server); c.joins > c.until {
				closes = append(closes, heard(joined))
			}
			if c.leaves > 0 {
				r.send("c", c.leaves, ends)
			} else {
				r.beat(3000, "c")
			}
			r.send("a", 1000, ch(1))
			r.send("a", 1040)
			r.send("a", c.until, closes...)
			r.beat(3000, "a", "b")
			if r.pass(6 * time.Second); strings.Contains(r.transcript(), "proven") {
				t.Error(r.transcript())
			}
		})
	}
}

func TestAStretchThatHasLastedIsPublishedThoughAProcessFallsSilent(t *testing.T) {
	for last, want := range map[int64]string{990: "", 1002: "r possible 0 a/1 b/1"} {
		inEachForm(t, "1s", func(r *rig, _ string) {
			r.send("a", 0, ch(1))
			r.send("b", 0, ch(1))
			r.beat(last, "a", "b")
			for n := range int64(9) {
				r.beat(2000+n*1000, "a")
				r.pass(time.Second)
			}
			if got := r.transcript(); !strings.HasPrefix(got, want) || want == "" && strings.Contains(got, "possible") {
				r.Errorf("a silence from %d ms gives\n%s", last, got)
			}
		})
	}
}

func TestAProofIsAwaitedForAsLongAsClocksMayMistakeTheTime(t *testing.T) {
	skipIfShort(t)
	const hours = 2 * 3_600_000
	for name, form := range lastingForms {
		for _, c := range []struct {
			epsilon, duration, want string
			due                     int64
		}{
			{"5ms", "2h", "r proven 0 a/1 b/1", hours},
			{"6s", "1m", "r proven 0 a/1 b/1", 60_000},
			{"10s", "1m", "r possible 0 a/1 b/1\nr/via/proof proven 0 a/1 b/1", 60_000},
		} {
			t.Run(name+"/"+c.epsilon, func(t *testing.T) {
				r := newRig(t, strings.Replace(lastingRule(form, c.duration), "5ms", c.epsilon, 1))
				r.send("a", 0, ch(1))
				r.send("b", 0, ch(1))
				for at := c.due - 2000; at < c.due+90_000; at += 1000 {
					r.beat(at, "a", "b")
				}
				r.expect(c.want)
			})
		}
	}
}

func TestMembersThatKeepLeavingHideNoStretch(t *testing.T) {
	r := newRig(t, lastingRule("over: all, processes: ['?'], size: 1, when: p.ch < 10", "1s"))
	r.send("a", 0, ch(1))
	for i, process := range []string{"b", "c", "d"} {
		leaves := int64(i+1) * 300
		r.send(process, leaves-150, ch(1))
		r.send(process, leaves, ends)
		r.send("a", leaves+50, ch(2))
	}
	r.send("a", 1200, ch(10))
	r.send("a", 3000)
	if r.finish(); !strings.Contains(r.transcript(), "r possible 900 a/3\nr clear 1200-3000") {
		t.Error(r.transcript())
	}
}

func TestNewMembersDoNotWaitForAProofThatWouldComeTooLate(t *testing.T) {
	r := newRig(t, lastingRule("over: all, processes: ['?'], size: 1, when: p.ch < 10", "10s"))
	r.send("a", 0, ch(1))
	r.send("b", 11_000, ch(1))
	r.beat(11_100, "a", "b")
	if !strings.Contains(r.transcript(), "r possible 11000 a/1 b/1") {
		t.Error(r.transcript())
	}
}

// b's clock reads late, so both stretches are dated by its start. The first may be the one that happened.
func TestTwoStretchesOfOneDateEachGetAVerdict(t *testing.T) {
	r := newRig(t, lastingRule(lastingForms["neighbours"], "1ms"))
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(10))
	r.send("a", 98, ch(10))
	r.send("a", 99, ch(1))
	r.send("b", 100, ch(1))
	r.send("b", 103, ch(10))
	r.beat(300, "a", "b")
	r.finish()
	r.expect("r clear 0-100", "r possible 100 a/3 b/2", "r possible 100 a/1 b/2", "r clear 103-300")
}

// Only a's message shows that it left channel 1 before b took 3, so that they were never two apart.
func TestAMessageProvesAStretchThoughItIsSavedBeforeItsSending(t *testing.T) {
	r := newRig(t, lastingRule("over: neighbours, when: a.ch - b.ch < 2 && b.ch - a.ch < 2", "100ms"))
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(2))
	r.send("a", 62, ch(2))
	sent := r.draft("a", 63)
	r.send("b", 60, ch(3), heard(sent))
	r.send("b", 120, ch(10))
	r.save(sent)
	r.beat(300, "a", "b")
	r.finish()
	r.expect("r proven 0 a/1 b/1", "r clear 120-300")
}

func TestASilentMemberMayBridgeAStateOfNoLength(t *testing.T) {
	r := newRig(t, lastingRule("over: all, processes: [a, b, c], at_least: 2, when: p.ch < 10", "100ms"))
	r.send("a", 0, ch(10))
	r.send("b", 0, ch(10))
	r.send("c", 0, ch(1))
	r.send("a", 100, ch(1))
	r.send("b", 100, ch(1))
	r.send("b", 160, ch(10))
	r.send("b", 160, ch(1))
	r.send("a", 220, ch(10))
	r.send("b", 220, ch(10))
	for at := int64(1000); at <= 7000; at += 1000 {
		r.beat(at, "a", "b")
		r.pass(time.Second)
	}
	r.finish()
	r.expect("r clear 0-100", "r uncertain gap 100-230", "r clear 230-7000")
}
