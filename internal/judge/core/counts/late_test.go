package counts_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

func TestADeadMemberHidesNoViolationOfTheOthers(t *testing.T) {
	s := newStory(t, "processes: [a, b, dead], at_least: 2")
	s.set("a b dead", 0, off)
	s.set("a b", 500, on)
	s.beat("a b", 1000, 5000)
	s.expectViolations("r proven 500 by a b")
}

func TestAMemberThatIsSavedEverLaterDelaysNoViolationOfTheOthers(t *testing.T) {
	s := newStory(t, "processes: [a, b, busy], at_least: 2")
	s.set("a b busy", 0, off)
	for second := int64(1); second <= 16; second++ {
		s.set("a b", 1000*second, map[int64]int64{10: on}[second])
		s.set("busy", 100*second, off)
		s.Pass(time.Second)
	}
	s.expectViolations("r proven 10000 by a b")
}

func TestMembersThatFallSilentTogetherAreWaitedFor(t *testing.T) {
	s := newStory(t, "processes: [a, b], at_least: 1")
	s.set("a b", 0, off)
	s.Pass(10 * time.Second)
	s.set("a", 10_100, 0)
	s.Pass(time.Second)
	s.set("b", 10_100, 0)
	s.Expect("r ab clear 0-10000")
}

func TestMembersThatComeBackTogetherShareOneLatePass(t *testing.T) {
	s := newStory(t, "processes: [a, b, c, d], at_least: 2")
	s.set("a b c d", 0, off)
	s.beat("c d", 1000, 12_000)
	s.set("a b", 2000, on)
	s.set("a b", 3000, off)
	s.beat("a b c d", 13_000, 15_000)
	s.expectViolations("r/via/a/2 proven 2000 by a b")
}

func TestALateMemberIsJudgedBesideOneThatHadJustLeft(t *testing.T) {
	s := newStory(t, "processes: ['*'], at_least: 2")
	s.set("stays", 0, off)
	s.set("leaves", 0, on)
	s.Close("leaves", 100)
	s.beat("stays", 1000, 12_000)
	s.set("late", 102, on)
	s.set("late", 200, off)
	s.beat("stays late", 13_000, 15_000)
	s.expectViolations("r/via/late/1 possible 102 by late leaves")
}

// The others' part of the stretch is reported in time. The late verdict is of the rest, and cites the states of its own date.
func TestALateStretchCitesNoStateThatHadEnded(t *testing.T) {
	s := newStory(t, "processes: [a, b, late], at_least: 2, for: 1s")
	s.set("a b", 0, on)
	s.set("late", 0, off)
	s.set("b", 3000, off)
	s.set("a", 4000, off)
	s.beat("a b", 5000, 16_000)
	s.expectViolations("r proven 0 by a b")
	s.set("late", 2500, on)
	s.beat("a b late", 17_000, 22_000)
	s.expectViolations("r/via/late/1 proven 3000 by a late")
}

func TestAStretchThatALateMemberSendsInTwoPartsIsReported(t *testing.T) {
	s := newStory(t, "processes: [a, late], sum: p.ch, above: 1, for: 1s")
	s.set("a", 0, on)
	s.set("late", 0, off)
	s.beat("a", 1000, 12_000)
	s.set("late", 1500, on)
	s.set("late", 2200, 0)
	s.beat("a", 13_000, 20_000)
	s.set("late", 3100, off)
	s.beat("a", 21_000, 26_000)
	s.expectViolations("r/via/late/2 proven 2200 by a late = 2")
}

// The first candidate lacks a relay, and the second is queued behind it.
func TestTheWaitsForAnUnknownMemberAndForARelayStayUnderTenSeconds(t *testing.T) {
	s := newStory(t, "processes: ['w*'], at_least: 2")
	s.set("w1", 0, on)
	s.set("w2", 0, off)
	s.set("w1", 100, off)
	s.save(s.Draft("w2", 102, on, s.Draft("relay", 101, off)))
	s.set("w1", 200, on)
	s.beat("w1 w2", 1000, 9000)
	s.Verdicts = slices.DeleteFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
	s.expectViolations("r proven 200 by w1 w2")
}

// The others hold together only for the 100 ms after 20 s.
func TestAReturningMemberHasOnlyTheTimeReadAgainThatTheOthersLeaveOpen(t *testing.T) {
	const members, seconds = 20, 30
	s := coretest.NewStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, "+listed("silent "+numbered(members))+", when: p.ch > 0}]")
	s.Send("silent", 0, on)
	for at := int64(0); at <= 1000*seconds; at += 100 {
		for name := range strings.FieldsSeq(numbered(members)) {
			s.Put(coretest.FrameOf(s.Draft(name, at, map[bool]int64{true: on, false: off}[at == 20_000])))
		}
		s.Tick(100 * time.Millisecond)
		s.Settle()
		if at == 0 {
			s.Send("silent", 1, 0)
		}
	}
	s.Restore()
	s.Save(coretest.FrameOf(s.Draft("silent", 1000*seconds, 0)))
	if loads, pages := s.Work().Loads, members*seconds*10; loads > pages/3 {
		t.Errorf("%d of %d pages are read again", loads, pages)
	}
	want := "r 0..20000 clear\nr 20000 proven\nr 20100..29000 clear\n"
	if got := regexp.MustCompile(` (silent|w\d)\S*`).ReplaceAllString(scenario.Transcript(s.Verdicts), ""); got != want {
		t.Errorf("got\n%s", got)
	}
}

// Nothing shows that its clock is an hour slow, so its events look like a backlog that never shrinks.
func TestAMemberThatKeepsPaceFarBehindDelaysNoViolationOfTheOthers(t *testing.T) {
	const hour = 3_600_000
	s := newStory(t, "processes: [a, b, slow], at_least: 2")
	for at := int64(0); at < 10_000; at += 500 {
		s.set("a b", hour+at, map[int64]int64{0: off, 500: on}[at])
		s.set("slow", at, off)
		s.Pass(500 * time.Millisecond)
	}
	s.expectViolations("r proven 3600500 by a b")
}

func TestOneMemberFarAheadMakesNoOtherLate(t *testing.T) {
	s := newStory(t, "processes: [a, b, fast], at_least: 2")
	for at := int64(0); at < 30_000; at += 500 {
		s.set("a b", at, map[int64]int64{0: off, 20_000: on}[at])
		s.set("fast", 3_600_000+at, off)
		s.Pass(500 * time.Millisecond)
	}
	s.expectViolations("r proven 20000 by a b")
}

// By the labels, late begins 2 ms after a has ended. It returns with bounds that allow them to have overlapped.
func TestALateWitnessLiesInNoClearTime(t *testing.T) {
	s := newStory(t, "processes: [a, b, late], at_least: 2")
	s.margins = map[string]int64{"a": 100, "b": 100, "late": 100}
	s.set("a b late", 0, off)
	s.set("a", 1000, on)
	s.set("b late", 1000, 0)
	s.set("a b late", 2000, 0)
	s.set("a", 3000, off)
	s.beat("a b", 4000, 12_000)
	s.margins["late"] = 2400
	s.set("late", 3002, on)
	s.set("late", 4000, off)
	s.beat("a b late", 13_000, 22_000)
	for _, v := range s.Verdicts {
		for _, span := range s.Verdicts {
			if v.Status == verdict.Violated && span.Status == verdict.Clear && span.From < v.From && v.From < span.To {
				t.Errorf("%s lies in %s", coretest.Tell(v), coretest.Tell(span))
			}
		}
	}
	s.expectViolations("r/via/late/1 possible 3002 by a late")
}

// The count goes on without c, which returns while its witness with b still stands at the front.
func TestAWitnessOfALateMemberIsReportedOnce(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.margins = map[string]int64{"a": 1, "b": 1, "c": 1}
	s.set("a b c", 0, off)
	for at := int64(500); at < 15_000; at += 500 {
		s.set("a", at, 0)
		s.set("b", at, map[int64]int64{1000: on, 7000: off}[at])
		if at == 9000 {
			s.set("c", 3500, on)
			s.set("c", 5000, off)
		}
		if at < 1500 || at >= 9000 {
			s.set("c", at, 0)
		}
		s.Pass(500 * time.Millisecond)
	}
	found := slices.DeleteFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
	if len(found) != 2 || found[0].Extends() || found[1].Message != verdict.BeganEarlier || found[1].Until != found[0].From {
		t.Errorf("the violations are\n%s", scenario.Transcript(found))
	}
}

func TestAWitnessThatWentOnThroughASilenceIsReportedOnce(t *testing.T) {
	s := newStory(t, "processes: [a, b], at_least: 2")
	s.set("a b", 0, on)
	s.set("b", 2000, 0)
	s.beat("a", 1000, 12_000)
	s.set("b", 3000, off)
	s.beat("a b", 13_000, 16_000)
	found := slices.DeleteFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Violated })
	if len(found) != 2 || found[0].Extends() || found[1].Message != verdict.WentOn || found[1].Until != coretest.T0+3000*coretest.Ms {
		t.Errorf("the violations are\n%s", scenario.Transcript(found))
	}
}

// expectResumed requires one violation of a and b, and then one verdict of the rule's own name which says that it stands again.
func (s *story) expectResumed() {
	s.Helper()
	found := slices.DeleteFunc(slices.Clone(s.Verdicts), func(v verdict.Verdict) bool {
		return v.Status != verdict.Violated || !slices.Equal(v.Cited(), []string{"a", "b"}) || v.Late() && v.Extends()
	})
	if len(found) != 2 || found[0].Extends() || found[1].Message != verdict.Resumed || found[1].Late() {
		s.Errorf("the verdicts are\n%s", scenario.Transcript(s.Verdicts))
	}
}

// Neither member ever changes its state, so there is one violation.
func TestAWitnessThatOutlastsASilenceIsReportedOnce(t *testing.T) {
	s := newStory(t, "processes: [a, b], at_least: 2")
	s.set("a b", 0, on)
	s.set("b", 2000, 0)
	s.beat("a", 1000, 12_000)
	s.Restore()
	s.beat("a b", 13_000, 22_000)
	s.expectResumed()
}

// While b is silent and for long after, c makes up the count.
func TestAWitnessThatAnotherRelievedInASilenceIsReportedOnce(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.set("a b", 0, on)
	s.set("c", 0, off)
	s.set("c", 500, on)
	s.set("b", 2000, 0)
	s.beat("a c", 1000, 12_000)
	s.beat("a b c", 13_000, 22_000)
	s.set("c", 22_500, off)
	s.beat("a b c", 23_000, 25_000)
	s.expectResumed()
}

// When b is back the count has got to 4,000, and another witness stands there.
func TestAWitnessOfALateMemberThatTakesOverLaterIsReportedOnce(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.margins = map[string]int64{"a": 1, "b": 1, "c": 1}
	s.set("a", 0, on)
	s.set("b c", 0, off)
	for at := int64(500); at < 15_000; at += 500 {
		s.set("a", at, 0)
		s.set("c", at, map[int64]int64{3500: on, 5000: off}[at])
		if at == 9000 {
			s.set("b", 3000, on)
		}
		if at < 1500 || at >= 9000 {
			s.set("b", at, 0)
		}
		s.Pass(500 * time.Millisecond)
	}
	if found := slices.DeleteFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status != verdict.Violated || v.Extends() }); len(found) != 2 {
		t.Errorf("the violations are\n%s", scenario.Transcript(found))
	}
}
