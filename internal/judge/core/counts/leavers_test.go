package counts_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// oneLeader begins a count of 100 members, of which w1 alone holds. Each of some others closes at its time.
func oneLeader(t *testing.T, closes ...int64) (s *story, rest string) {
	s, rest = &story{Story: crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], at_least: 2, when: p.ch > 0}]")}, numbered(100-len(closes))
	s.set(numbered(100), 0, off)
	s.set("w1", 10, on)
	for i, at := range closes {
		s.Close(fmt.Sprint("w", 100-i), at)
	}
	s.beat(rest, 4000, 14_000)
	return s, rest
}

// The group has just been renamed when w99 closes. Its return is saved long after the count has gone on.
func TestALargeCountIsNotClearOfAMemberThatHasLeft(t *testing.T) {
	for _, closes := range []int64{2001, 2100} {
		s, rest := oneLeader(t, 2000, closes)
		s.set("w99", closes+1, on)
		s.set("w99", closes+300, off)
		s.beat(rest+" w99", 15_000, 22_000)
		late := slices.IndexFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated })
		if late < 0 || s.Verdicts[late].From != coretest.T0+(closes+1)*coretest.Ms {
			t.Fatalf("the violation at %d is missing", closes+1)
		}
		for _, v := range s.Verdicts {
			if v.Status == verdict.Clear && v.From < s.Verdicts[late].Until && s.Verdicts[late].From < v.To && slices.Contains(v.Processes, "w99") {
				t.Errorf("w99 holds from %d, and is named in %s", closes+1, coretest.Tell(v))
			}
		}
	}
}

func TestMembersThatLeaveALargeCountInTurnPutItInNoDoubt(t *testing.T) {
	var closes []int64
	for at := int64(2000); at < 2600; at += 20 {
		closes = append(closes, at)
	}
	s, rest := oneLeader(t, closes...)
	for _, v := range s.Verdicts {
		if v.Status != verdict.Clear {
			t.Error(coretest.Tell(v))
		}
	}
	if last := s.Verdicts[len(s.Verdicts)-1]; len(last.Processes) != len(strings.Fields(rest)) {
		t.Errorf("the last verdict names %d members", len(last.Processes))
	}
}
