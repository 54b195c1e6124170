package timeline_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// clashFor begins a story of two neighbours on different channels. Its events are a history, so epsilon proves.
func clashFor(t *testing.T, length string) *coretest.Story {
	s := coretest.NewStory(t, fmt.Sprintf("epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, for: %s, when: a.ch == b.ch}\n", length))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	return s
}

func beat(s *coretest.Story, at int64) {
	s.Send("a", at, 0)
	s.Send("b", at, 0)
}

func TestAStretchIsClearPossibleOrProvenByItsLength(t *testing.T) {
	for length, want := range map[int64][]string{
		14: {"clash ab clear 0-1000"},
		16: {"clash ab clear 0-100", "clash ab possible 100", "clash ab clear 116-1000"},
		25: {"clash ab clear 0-100", "clash ab possible 100", "clash ab clear 125-1000"},
		26: {"clash ab clear 0-100", "clash ab proven 100", "clash ab clear 126-1000"},
	} {
		s := clashFor(t, "20ms")
		s.Send("b", 100, 1)
		s.Send("b", 100+length, 2)
		beat(s, 1100)
		s.Expect(want...)
	}
}

func TestAStretchWithNoProofIsPublishedAsSoonAsItIsOver(t *testing.T) {
	for _, over := range []string{"neighbours", "pairs, processes: [a, b]"} {
		s := coretest.NewStory(t, "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: "+over+", for: 20ms, when: a.ch == b.ch}\n")
		s.Send("a", 0, 1)
		s.Send("b", 0, 2)
		s.Send("b", 100, 1)
		s.Send("b", 122, 2)
		beat(s, 125)
		s.Expect()
		beat(s, 150)
		s.Expect("clash ab clear 0-100", "clash ab possible 100")
	}
}

func TestAStandingFaultGetsOneProofHoweverOftenItsStatesAreSetAgain(t *testing.T) {
	s := clashFor(t, "20ms")
	for at := int64(100); at < 200; at++ {
		s.Send("a", at, 7)
		s.Send("b", at, 7)
	}
	s.Send("b", 200, 2)
	beat(s, 1100)
	s.Expect("clash ab clear 0-100", "clash ab proven 100", "clash ab clear 200-1000")
}

func TestAStateThatIsFalseForLessThanEpsilonBreaksAStretch(t *testing.T) {
	s := clashFor(t, "20ms")
	for at := int64(100); at < 200; at += 10 {
		s.Send("b", at, 1)
		s.Send("b", at+9, 2)
	}
	beat(s, 1100)
	s.Expect("clash ab clear 0-1000")
}

func TestForNoTimeReportsEachStretchOnce(t *testing.T) {
	s := clashFor(t, "0s")
	for _, change := range [][2]int64{{100, 1}, {120, 1}, {140, 1}, {160, 2}, {300, 1}, {301, 2}} {
		s.Send("b", change[0], change[1])
	}
	beat(s, 1100)
	s.Expect("clash ab clear 0-100", "clash ab proven 100", "clash ab clear 160-300", "clash ab proven 300", "clash ab clear 301-1000")
}

// hop moves both processes to another channel at one moment, so that either may have gone first.
func hop(s *coretest.Story, at, channel int64) {
	s.Send("a", at, channel)
	s.Send("b", at, channel)
}

func TestHopsTogetherArePossibleAfterFiveSecondsAndMayBeProvenLate(t *testing.T) {
	s := clashFor(t, "50ms")
	for i := range int64(5) {
		hop(s, 100+30*i, 10+i)
	}
	s.Pass(4 * time.Second)
	s.Expect()
	s.Pass(time.Second)
	s.Expect("clash ab clear 0-100", "clash ab possible 100")
	beat(s, 300)
	s.Expect("clash/via/proof ab proven 100")
	s.Send("a", 320, 1)
	beat(s, 1100)
	if held := s.Verdicts[0].Held; held.Lo < coretest.T0+220*coretest.Ms || held.Hi > coretest.T0+320*coretest.Ms || held.Width() < 50*coretest.Ms {
		t.Errorf("it surely held for %v", held)
	}
	s.Expect("clash ab clear 320-1000")
}

func TestAMessageBetweenTwoHopsBreaksAStretch(t *testing.T) {
	s := clashFor(t, "50ms")
	hop(s, 100, 10)
	first := s.Draft("a", 130, 11)
	s.Save(coretest.FrameOf(first))
	s.Send("b", 131, 11, first)
	s.Send("a", 160, 1)
	beat(s, 1100)
	s.Expect("clash ab clear 0-1000")
}

// statusAt returns that of the span which covers a time, or Violated if none does.
func statusAt(s *coretest.Story, at int64) verdict.Status {
	label := coretest.T0 + at*coretest.Ms
	for _, v := range s.Verdicts {
		if v.From <= label && label < v.To {
			return v.Status
		}
	}
	return verdict.Violated
}

func TestAShortStretchIsUncertainOnlyIfTheDoubtBesideItIsLongEnough(t *testing.T) {
	for length, want := range map[string]verdict.Status{"100ms": verdict.Uncertain, "200ms": verdict.Clear} {
		s := clashFor(t, length)
		s.Send("b", 100, 1)
		s.Send("b", 120, 0)
		back := s.Draft("b", 200, 2)
		back.Gap = true
		s.Save(coretest.FrameOf(back))
		beat(s, 1100)
		if statusAt(s, 105) != want || statusAt(s, 150) != verdict.Uncertain || statusAt(s, 300) != verdict.Clear {
			s.Expect("a stretch that is " + want.String() + ", and then a gap")
		}
	}
}

func TestALiveClockThatNothingMeasuresIsPossibleAtOnce(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, for: 20ms, when: a.ch == b.ch}\n")
	for at := int64(0); at <= 100; at += 100 {
		for _, name := range []string{"a", "b"} {
			ev := s.Draft(name, at, 1-at/100)
			ev.HLC = event.HLC{}
			f := coretest.FrameOf(ev)
			f.Measured = event.Measurement{Arrived: ev.Time + coretest.Ms}
			s.Save(f)
		}
	}
	s.Expect("clash ab possible 0")
}

// forms has a rule of each kind, which is violated while both processes are on channel 1.
var forms = []string{
	"over: pairs, processes: [a, b], when: a.ch == 1 && b.ch == 1",
	"over: all, processes: [a, b], when: p.ch == 1",
	"over: all, processes: [a, b], at_least: 2, when: p.ch == 1",
}

// step is an event of both processes. A channel of 0 gives no state.
type step struct {
	at, channel int64
	gap, last   bool
}

func TestAStretchThatATraceCutsShortIsNotClear(t *testing.T) {
	const short, unknown = verdict.Clear, verdict.Uncertain
	for name, c := range map[string]struct {
		steps []step
		want  verdict.Status
	}{
		"closed":                {[]step{{at: 0, channel: 2}, {at: 200, channel: 1}, {at: 500, last: true}}, short},
		"not closed":            {[]step{{at: 0, channel: 2}, {at: 200, channel: 1}, {at: 500}}, unknown},
		"closed in a gap":       {[]step{{at: 0, channel: 2}, {at: 200, channel: 1}, {at: 500}, {at: 600, gap: true}, {at: 700, gap: true, last: true}}, unknown},
		"closed after a gap":    {[]step{{at: 0, channel: 2}, {at: 200, channel: 1}, {at: 500}, {at: 600, gap: true}, {at: 700, last: true}}, short},
		"begun with a gap":      {[]step{{at: 200, channel: 1, gap: true}, {at: 500, channel: 2}, {at: 700, last: true}}, unknown},
		"begun with a long gap": {[]step{{at: 0, gap: true}, {at: 200, channel: 1, gap: true}, {at: 500, channel: 2}, {at: 700, last: true}}, unknown},
		"begun before a gap":    {[]step{{at: 0}, {at: 200, channel: 1, gap: true}, {at: 500, channel: 2}, {at: 700, last: true}}, short},
	} {
		for _, form := range forms {
			s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n  - {name: clash, for: 1h, "+form+"}\n")
			for _, step := range c.steps {
				for _, process := range []string{"a", "b"} {
					ev := s.Draft(process, step.at, step.channel)
					ev.Gap, ev.Last = step.gap, step.last
					s.Put(coretest.FrameOf(ev))
				}
			}
			s.Finish()
			if got := statusAt(s, 300); got != c.want {
				t.Errorf("%s, %s: %v", name, form, got)
			}
		}
	}
}

func TestAStretchAfterADoubtThatAChangeOfRulesCutsIsNotClear(t *testing.T) {
	s := clashFor(t, "4s")
	s.SetRules("epsilon: 6ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, for: 4s, when: a.ch == b.ch}\n", coretest.T0+3500*coretest.Ms)
	s.Send("b", 100, 1)
	s.Send("b", 3000, 0)
	back := s.Draft("b", 3600, 1)
	back.Gap = true
	s.Save(coretest.FrameOf(back))
	s.Send("b", 5000, 2)
	beat(s, 6100)
	if statusAt(s, 1000) != verdict.Uncertain || statusAt(s, 4000) != verdict.Uncertain || statusAt(s, 5500) != verdict.Clear {
		s.Expect("a gap from 100 to 5000")
	}
}

func TestALongStretchIsProvenThoughTheClocksChangeTheirReference(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: clash, over: neighbours, for: 10s, when: a.ch == b.ch}\n")
	for at := int64(0); at <= 14_000; at += 500 {
		for _, name := range []string{"a", "b"} {
			ev := s.Draft(name, at, 1-min(at, 1))
			f := coretest.FrameOf(ev)
			f.Measured = event.Measurement{N: 1, Arrived: ev.Time + coretest.Ms}
			f.Measured.Bounds[0] = event.Bound{Ref: uint64(1 + at/4000), Range: event.Range{Lo: -coretest.Ms, Hi: coretest.Ms}}
			s.Save(f)
		}
	}
	if v := s.Verdicts; len(v) != 1 || v[0].Status != verdict.Violated || !v[0].Proven {
		s.Expect("one proven violation")
	}
}

func TestAGroupsStretchIsWeighedThoughManyOthersFollowAtOnce(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n  - {name: clash, for: 6ms, "+forms[1]+"}\n")
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.Send("b", 100, 1)
	s.Send("b", 103, 2)
	for at := int64(104); at < 110; at++ {
		s.Send("b", at, 1)
		s.Send("b", at, 2)
	}
	beat(s, 1100)
	s.Expect("clash ab clear 0-100", "clash ab possible 100", "clash ab clear 103-1000")
}

// If a moved before b did, they met on channel 2 just before. No timing has both that and the stretch's first witness.
func TestAStretchWithinAnotherLeavesThatOneStanding(t *testing.T) {
	s := clashFor(t, "1ms")
	s.Send("b", 100, 1)
	s.Send("a", 102, 2)
	s.Send("b", 103, 2)
	beat(s, 500)
	s.Send("b", 900, 1)
	beat(s, 1100)
	s.Expect("clash ab clear 0-100", "clash ab proven 100", "clash/via/within ab possible 102", "clash ab clear 900-1000")
}
