package core_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func TestAListedMemberOfAHistoryIsJudgedToItsEndAfterASecond(t *testing.T) {
	for _, returns := range []bool{false, true} {
		s := coretest.NewStory(t, line)
		s.Send("a", 0, 7)
		s.Send("b", 0, 2)
		s.Close("a", 100)
		s.Send("b", 102, 7)
		s.Send("b", 103, 2)
		s.Send("b", 200, 0)
		s.Pass(900 * time.Millisecond)
		if ending := s.Survey(core.Query{}).Ending; ending != 100*time.Millisecond {
			t.Errorf("it is waited for %v longer", ending)
		}
		s.Expect()
		if returns {
			s.Send("a", 110, 2)
			s.Send("a", 200, 3)
		}
		s.Pass(100 * time.Millisecond)
		want := []string{"clash ab clear 0-100", "clash ab uncertain gap 100-102", "clash ab possible 102"}
		if returns {
			// The return is dated by its own events.
			want = append(want, "clash ab uncertain gap 102-110", "clash ab proven 110")
		}
		s.Expect(want...)
	}
}

// a's first run is sealed. Its second begins at 2 s, and gets through at 7 s. Only then is the first heard again.
func TestAContestAfterALateViolationKeepsItsNameInOrder(t *testing.T) {
	s := coretest.NewStory(t, "{epsilon: 5ms, rules: [{name: r, over: all, at_least: 2, processes: [a, b, c], when: p.ch == 1}]}")
	s.Send("a", 0, 2)
	s.Send("a", 1000, 0)
	s.Restart("a")
	for at := int64(0); at <= 12_000; at += 500 {
		s.Send("b", at, 1)
		s.Send("c", at, 2)
		if at == 10_000 {
			s.Send("a", 2000, 2)
			s.Send("a", 3000, 1)
			s.Send("a", 3400, 2)
		}
		if at >= 10_000 {
			s.Send("a", at, 0)
		}
		s.Pass(500 * time.Millisecond)
	}
	s.Contest("a", coretest.T0+2000*coretest.Ms, coretest.T0+13_000*coretest.Ms)
	s.Pass(time.Second)
	reached, late := map[string]int64{}, map[verdict.Status]bool{}
	for _, v := range s.Verdicts {
		if v.From < reached[v.Rule] {
			t.Errorf("%s goes back to %s", v.Rule, coretest.Tell(v))
		}
		reached[v.Rule], late[v.Status] = v.From, late[v.Status] || v.Late()
	}
	if !late[verdict.Violated] || !late[verdict.Uncertain] {
		t.Errorf("the late verdicts are %v", late)
	}
}
