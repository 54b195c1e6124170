package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// returning is a story whose clocks claim to be right within 0.1 ms, but for those of the vague processes.
type returning struct {
	*coretest.Story
	vague string
}

func (s returning) send(process string, at, channel int64) {
	ev := s.Draft(process, at, channel)
	ev.HasOffset, ev.Offset = process != s.vague, event.Range{Lo: -coretest.Ms / 10, Hi: coretest.Ms / 10}
	s.Save(coretest.FrameOf(ev))
	s.Restore()
}

func (s returning) wait() {
	for range 12 {
		s.Pass(time.Second / 2)
	}
}

func (s returning) violations() (list []string) {
	for _, v := range s.Verdicts {
		if v.Status == verdict.Violated {
			list = append(list, fmt.Sprint(v.Processes, " ", coretest.Tell(v)))
		}
	}
	slices.Sort(list)
	return list
}

// b closes at 100 and restarts at 101, which is saved 6 s later. It clashes with a from 102 to 109.
func TestALateRestartIsJudgedByItsOwnDates(t *testing.T) {
	const clash, both = "when: a.ch == b.ch", "when: p.ch == 7"
	for _, rule := range []string{
		"over: neighbours, " + clash,
		"over: pairs, processes: [a, b], " + clash,
		"over: pairs, processes: ['*'], " + clash,
		"over: all, processes: [a, b], " + both,
		"over: all, at_least: 2, processes: [a, b], " + both,
		"over: all, at_least: 2, processes: ['*'], " + both,
	} {
		for _, length := range []string{"", ", for: 5ms"} {
			t.Run(rule+length, func(t *testing.T) {
				s := returning{Story: coretest.NewStory(t, "{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, "+rule+length+"}]}")}
				s.send("a", 0, 7)
				s.send("b", 0, 2)
				s.Close("b", 100)
				s.send("a", 2000, 0)
				s.wait()
				s.send("b", 101, 3)
				s.send("b", 102, 7)
				s.send("b", 109, 3)
				s.send("b", 2000, 0)
				s.wait()
				if got := s.violations(); !slices.Equal(got, []string{"[a b] proven 102"}) {
					t.Error(got)
				}
			})
		}
	}
}

// v's state at 104 may have met b's last. That is published first, and delays only what b's return has with v.
func TestAMatchWithALastStateRaisesNoOtherPair(t *testing.T) {
	for _, over := range []string{"neighbours", "pairs, processes: [a, b, v]", "pairs, processes: ['*']"} {
		t.Run(over, func(t *testing.T) {
			s := returning{coretest.NewStory(t, "{epsilon: 5ms, topology: [[a, b], [b, v]], rules: [{name: r, over: "+over+", when: a.ch == b.ch}]}"), "v"}
			s.send("a", 0, 7)
			s.send("b", 0, 2)
			s.send("v", 0, 3)
			s.Close("b", 100)
			s.send("a", 2000, 0)
			s.send("v", 104, 2)
			s.send("v", 2000, 0)
			s.wait()
			if got := s.violations(); !slices.Equal(got, []string{"[b v] possible 104"}) {
				t.Fatal(got)
			}
			s.send("b", 101, 3)
			s.send("b", 102, 7)
			s.send("b", 2000, 0)
			s.wait()
			if got := s.violations(); !slices.Equal(got, []string{"[a b] proven 102", "[b v] possible 104", "[b v] possible 104"}) {
				t.Error(got)
			}
		})
	}
}

// b closes at 100, and is back on the channel from 102 to 104. That is saved long after the count has gone on.
func TestACountIsNotClearOfAMemberThatHasLeft(t *testing.T) {
	for _, last := range []int64{2, 7} {
		s := returning{Story: coretest.NewStory(t, "{epsilon: 5ms, rules: [{name: r, over: all, at_least: 2, processes: ['*'], when: p.ch == 7}]}")}
		s.Send("a", 0, 3)
		s.Send("b", 0, last)
		told := s.Draft("b", 100, 0)
		told.Last = true
		s.Save(coretest.FrameOf(told))
		s.Restart("b")
		s.Send("a", 101, 7, told)
		s.Send("a", 2000, 0)
		s.wait()
		s.Send("b", 102, 7)
		s.Send("b", 104, 2)
		s.Send("b", 2000, 0)
		s.wait()
		if got := s.violations(); !slices.Equal(got, []string{"[a b] possible 102"}) {
			t.Error(got)
		}
		for _, v := range s.Verdicts {
			if at := coretest.T0 + 103*coretest.Ms; v.Status == verdict.Clear && len(v.Processes) == 2 && v.From <= at && at < v.To {
				t.Errorf("after %d: %v are %s", last, v.Processes, coretest.Tell(v))
			}
		}
	}
}

// b's last states and a's next are too many for one search. Every hundredth of each is on channel 7.
func TestTwoBurstsAroundAnEndMeetOnce(t *testing.T) {
	const states, matches = 1000, 10 * 10
	for _, over := range []string{"neighbours", "pairs, processes: ['*']"} {
		for _, apart := range []int64{0, 1000} {
			s := returning{Story: coretest.NewStory(t, "{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: "+over+", when: a.ch == b.ch}]}")}
			burst := func(process string, at, other int64) {
				var frame event.Encoder
				for i := range int64(states) {
					ev := s.Draft(process, at, map[bool]int64{true: 7, false: other}[i%100 == 0])
					ev.Time, ev.HLC = ev.Time+i*apart, event.HLC{}
					frame.Add(ev)
				}
				s.Save(frame.Cut(nil))
			}
			s.Send("a", 0, 1)
			s.Send("b", 0, 2)
			burst("b", 99, 2)
			s.Close("b", 100)
			burst("a", 101, 1)
			s.Send("a", 2000, 0)
			s.wait()
			before := len(s.violations())
			s.Send("b", 100, 2)
			s.Send("b", 2000, 0)
			s.wait()
			if after := len(s.violations()); before != matches || after != matches {
				t.Errorf("%s, %d ns apart: %d violations before the return, and %d after it", over, apart, before, after)
			}
		}
	}
}

func TestARuleIsNotClearSinceBeforeTheEndOfALeaversViolation(t *testing.T) {
	for _, length := range []string{"", ", for: 50ms"} {
		s := coretest.NewStory(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['*'], when: a.ch == b.ch"+length+"}]}")
		s.Send("a", 0, 1)
		s.Send("b", 0, 2)
		s.Send("c", 0, 3)
		s.Send("c", 100, 1)
		beat(s, 300, "a", "b", "c")
		s.Send("a", 600, 4)
		s.Send("a", 610, 0)
		s.Close("c", 620)
		for _, at := range []int64{650, 900, 2000} {
			beat(s, at, "a", "b")
			if got := reportOf(s.Rig).Rules[0]; got.Clear() && got.Untroubled < label(600) || at == 2000 && !got.Clear() {
				t.Errorf("%q at %d: %+v", length, at, got)
			}
		}
	}
}
