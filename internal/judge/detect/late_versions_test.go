package detect_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// scriptedSaga is one of b and c, whose events the test writes and delivers.
func scriptedSaga(t *testing.T, first charter) *saga {
	s := blankSaga(0)
	first.from = math.MinInt64
	s.actors, s.span, s.restless = []string{"b", "c"}, 50*ms, true
	s.rig, s.charters = newRig(t, s.source(&first)), []charter{first}
	return s
}

// send delivers what some processes have written, one process at a time.
func (s *saga) send(processes ...string) {
	for _, process := range processes {
		s.deliver(process, len(s.unsent[process]))
		s.step()
	}
}

// endPairInAGap has b close at 5 ms on channel 1, while c is given up on.
func (s *saga) endPairInAGap() {
	s.tune("b", 0, 1)
	s.tune("c", 0, 2)
	s.write("c", 4*ms)
	s.send("b", "c")
	s.retire("c")
	s.write("b", 5*ms, ends)
	s.send("b")
}

// expectReports closes and audits a story, which must have so many violations.
func (s *saga) expectReports(want int) {
	s.close()
	s.audit()
	got := 0
	for _, v := range s.verdicts {
		if v.Status == verdict.Violated {
			got++
		}
	}
	if got != want {
		s.fail("%d violations, want %d", got, want)
	}
}

func TestAReturnIsJudgedBeyondTheVersionThatItRestarts(t *testing.T) {
	for _, partnerFirst := range []bool{false, true} {
		t.Run(fmt.Sprint(partnerFirst), func(t *testing.T) {
			s := scriptedSaga(t, charter{initials: "bc"})
			s.enact(charter{listed: []string{"c"}, initials: "b"}, 8*ms)
			s.endPairInAGap()
			s.tune("b", 20*ms, 2, restarted)
			s.write("b", s.end())
			if partnerFirst {
				s.send("b")
			}
			s.tune("c", 6*ms, 0, restarted)
			s.tune("c", 9*ms, 1)
			s.write("c", s.end())
			s.send("c", "b")
			s.expectReports(1)
		})
	}
}

// c's return is judged late up to b's, at 20 ms. The change falls before, at or after each of them.
func TestAReturnInAHoldIsJudgedByTheRulesOfEachTime(t *testing.T) {
	for _, date := range []int64{6 * ms, 8 * ms, 9 * ms, 12 * ms, 20 * ms, 21 * ms} {
		for name, next := range map[string]charter{"another rule": {other: true}, "group": {initials: "a"}, "condition": {free: 2}} {
			t.Run(fmt.Sprint(name, " at ", date/ms), func(t *testing.T) {
				s := scriptedSaga(t, charter{listed: []string{"c"}, initials: "b"})
				s.endPairInAGap()
				s.Hold()
				s.tune("b", 20*ms, 2, restarted)
				s.write("b", s.end())
				s.tune("c", 7*ms, 0, restarted)
				s.tune("c", 9*ms, 1)
				s.tune("c", 16*ms, 2)
				s.tune("c", 18*ms, 0)
				s.write("c", s.end())
				s.send("b", "c")
				next.listed, next.initials = []string{"c"}, next.initials+"b"
				s.enact(next, date)
				s.Release()
				if from := s.charters[1].from; from != t0+date {
					s.fail("the change applies from %s", sagaTime(from))
				}
				// One opens at 9 ms on channel 1, and one at 20 ms on channel 2.
				switch {
				case next.free == 0 || date > 20*ms:
					s.expectReports(2)
				case date == 9*ms:
					// A new condition starts with the intervals that are open at its date, and b's is not.
					s.expectReports(0)
				default:
					s.expectReports(1)
				}
			})
		}
	}
}

// c's restart starts a pair, and b's then puts another version before it. In a hold, the first has matched nothing by then.
func TestMembersThatRestartInAHoldLoseNoViolation(t *testing.T) {
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint(held), func(t *testing.T) {
			s := scriptedSaga(t, charter{initials: "bc"})
			s.tune("b", 2*ms, 1)
			s.write("b", 3*ms, ends)
			s.tune("c", 0, 0)
			s.write("c", 5*ms, ends)
			s.send("b", "c")
			if held {
				s.Hold()
			}
			s.tune("c", 5*ms, 0, restarted)
			s.tune("c", 6*ms, 1)
			s.write("c", s.end())
			s.tune("b", 4*ms, 2, restarted)
			s.write("b", s.end())
			s.send("c", "b")
			s.Release()
			s.expectReports(1)
		})
	}
}
