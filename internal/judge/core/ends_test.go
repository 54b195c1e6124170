package core_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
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
