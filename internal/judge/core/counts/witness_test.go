package counts_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func TestASumCitesItsLargestTermsFirstAndNoMoreThanItNeeds(t *testing.T) {
	tenants := numbered(30)
	s := newStory(t, listed(tenants)+", sum: p.ch, above: 1000")
	s.set(tenants, 0, 10)
	s.set("w27", 100, 5000)
	s.set("w27", 200, 10)
	s.set("w1", 202, 10)
	s.set("w3", 300, 400)
	s.set("w9", 400, 590)
	s.beat(tenants, 1000, 1000)
	s.expectViolations("r proven 100 by w27 = 5000", "r proven 400 by w9 w3 w2 w4 = 1010")
}

// A reader takes a violation to last until the next verdict.
func TestAPossibleWitnessIsReportedAgainWhenAShortProofWithinItEnds(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.margins = map[string]int64{"b": 100, "c": 100}
	s.set("a b c", 0, off)
	s.set("a b", 1000, on)
	s.set("c", 1500, on)
	s.set("c", 2000, off)
	s.set("a b", 3900, off)
	s.beat("a b c", 4000, 10_000)
	s.expectViolations("r possible 1000 by a b", "r proven 1500 by b c", "r possible 2000 by a b")
}

// c is 300 ms fast. Without bounds a may as well be slow, but its round trips with b prove their violation.
func TestNoMemberIsBlamedForTheClockThatDragsIt(t *testing.T) {
	for _, measured := range []bool{true, false} {
		s := newStory(t, "processes: [a, b, c], at_least: 2")
		if measured {
			s.margins = map[string]int64{"a": 100, "b": 100}
		}
		for at := int64(0); at < 3000; at += 100 {
			channel := map[int64]int64{0: off, 1400: on, 1800: off}[at]
			fast := s.Draft("c", at+300, off)
			asked := s.Draft("a", at, channel, fast)
			s.save(fast)
			s.save(asked)
			answer := s.Draft("b", at+1, channel, asked)
			s.save(answer)
			s.save(s.Draft("a", at+2, 0, answer))
		}
		for _, v := range s.Finish() {
			if v.Status == verdict.Clear && v.From <= coretest.T0+1650*coretest.Ms && coretest.T0+1650*coretest.Ms < v.To {
				t.Errorf("measured %t: %s", measured, coretest.Tell(v))
			}
		}
		s.expectViolations("r proven 1401 by a b")
	}
}

func TestAMemberThatMayHaveJoinedLaterHidesNoViolationOfTheRest(t *testing.T) {
	s := newStory(t, "processes: ['*']")
	s.set("a", 0, off)
	s.set("b", 0, on)
	s.set("c", 99, off)
	s.set("a", 100, on)
	s.set("a b c", 600, off)
	s.Finish()
	s.expectViolations("r possible 100 by a b")
}

func TestAMemberThatMayHaveLeftSoonerHidesNoViolationOfTheRest(t *testing.T) {
	s := newStory(t, "processes: ['*']")
	s.set("a b", 0, on)
	s.set("c", 0, off)
	s.set("a b", 100, off)
	s.Close("c", 103)
	s.set("a b", 600, 0)
	s.Finish()
	s.expectViolations("r possible 103 by a b")
}

// If b's clock is 3 ms behind a's, b was the whole group for 1 ms, unless a's last event had heard of its end.
func TestTheLastMemberOfAGroupMayBeEither(t *testing.T) {
	for _, story := range []struct {
		closes int64
		hears  bool
		want   []string
	}{{100, false, []string{"r possible 97 by b"}}, {104, false, nil}, {100, true, nil}} {
		s := newStory(t, "processes: ['*']")
		s.set("a", 0, off)
		s.set("b", 10, on)
		var heard []*event.Event
		if story.hears {
			heard = append(heard, s.Draft("b", 97, off))
			s.save(heard[0])
		}
		s.Close("b", 98)
		s.save(s.Draft("a", 99, 0, heard...))
		s.Pass(6 * time.Second)
		s.Close("a", story.closes)
		s.Pass(6 * time.Second)
		s.expectViolations(story.want...)
	}
}

func TestTheFirstMemberOfAGroupMayBeEither(t *testing.T) {
	for _, story := range []struct {
		joins int64
		hears bool
		want  []string
	}{{3, false, []string{"r possible 3 by b"}}, {6, false, nil}, {3, true, nil}} {
		s := newStory(t, "processes: ['*']")
		heard := []*event.Event{s.Draft("a", 0, off)}
		s.save(heard[0])
		if !story.hears {
			heard = nil
		}
		s.save(s.Draft("b", story.joins, on, heard...))
		s.set("a b", 600, 0)
		s.Finish()
		s.expectViolations(story.want...)
	}
}

// The four large terms have ended by the labels when the small one begins. It makes a violation only with three of them and w5.
func TestASumCitesNoTermThatOnlyDatesIt(t *testing.T) {
	for w5, want := range map[int64][]string{1: nil, 8: {"r possible 102 by w1 w2 w3 w5 w6 = 40"}} {
		s := newStory(t, listed(numbered(6))+", sum: p.ch, above: 39")
		s.set("w1 w2 w3 w4", 0, 10)
		s.set("w5", 0, w5)
		s.set("w6", 0, off)
		s.set("w1 w2 w3 w4", 100, off)
		s.set("w6", 102, 2)
		s.set(numbered(6), 600, 0)
		s.Finish()
		s.expectViolations(append([]string{"r proven 0 by w1 w2 w3 w4 = 40"}, want...)...)
	}
}

func TestNoViolationIsProvenBetweenALeavingAndAJoiningThatMayHaveCrossed(t *testing.T) {
	for joins, want := range map[int64]string{103: "r possible 100 by a", 110: "r proven 100 by a"} {
		s := newStory(t, "processes: ['*']")
		s.set("a", 0, on)
		s.set("old", 0, off)
		s.Close("old", 100)
		s.set("new", joins, off)
		s.set("a new", 600, 0)
		s.Finish()
		s.expectViolations(want)
	}
}

func TestANewRuleKnowsWhoLeftJustBeforeIt(t *testing.T) {
	s := newStory(t, "processes: ['*'], size: 2")
	s.set("a b", 0, on)
	s.set("c", 0, off)
	s.Close("c", 100)
	s.SetRules("epsilon: 5ms\nrules:\n  - {name: new, over: all, processes: ['*'], size: 2, when: p.ch > 0}\n", coretest.T0+101*coretest.Ms)
	s.set("a b", 103, off)
	s.beat("a b", 1000, 7000)
	s.Pass(time.Minute)
	s.expectViolations("new possible 101 by a b", "r possible 100 by a b")
}

func TestAGroupsNameFollowsItsMembers(t *testing.T) {
	s := newStory(t, "processes: ['*'], size: 2")
	s.set("b", 0, off)
	s.set("a", 100, off)
	s.Close("b", 200)
	s.Close("a", 300)
	s.set("a b", 2500, off)
	s.set("a b", 3100, 0)
	s.Expect("r b clear 0-100", "r ab clear 100-200", "r a clear 200-300", "r a uncertain gap 300-2000", "r a uncertain gap 2000-2500", "r ab clear 2500-3000")
}

func TestAnOffsetWiderThanEpsilonHidesNoViolationWhileItAgreesWithTheOthers(t *testing.T) {
	s := newStory(t, "processes: [wide, b], at_least: 1")
	for _, change := range [][2]int64{{0, off}, {100, on}, {200, off}, {1100, 0}} {
		wide, b := s.Draft("wide", change[0], change[1]), s.Draft("b", change[0], off)
		wide.HasOffset, wide.Offset = true, event.Range{Lo: -3 * coretest.Ms, Hi: 3 * coretest.Ms}
		b.HasOffset = true
		s.save(wide)
		s.save(b)
	}
	s.expectViolations("r proven 100 by wide")
}

// c's clock is 4 ms ahead. It takes over and tells b, which only then lets go.
func TestACountIsNotClearAcrossAHandoverThatAMessageProves(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.set("a b", 0, on)
	s.set("c", 0, off)
	took := s.Draft("c", 554, on)
	s.save(took)
	s.save(s.Draft("b", 550, off, took))
	s.beat("a b c", 1000, 7000)
	for _, v := range s.Verdicts {
		if v.Status == verdict.Clear {
			t.Error(coretest.Tell(v))
		}
	}
}
