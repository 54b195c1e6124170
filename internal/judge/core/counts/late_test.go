package counts_test

import (
	"testing"
	"time"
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
