package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// covering returns the verdicts of a status, for so many processes, whose own extent has a time in milliseconds.
func covering(s *coretest.Story, status verdict.Status, processes int, at int64) []verdict.Verdict {
	return slices.DeleteFunc(slices.Clone(s.Verdicts), func(v verdict.Verdict) bool {
		return v.Status != status || len(v.Processes) != processes || !past.Extent(&v).Meets(past.Instant(label(at)))
	})
}

// A member joins a pattern, and reports that 8 s late. The condition holds by it from 1 s to 6 s, of which the group is judged with it only from 3 or 4 s on.
func TestTheRestOfALateJoinersStretchIsNotClear(t *testing.T) {
	for _, form := range []string{"at_least: 2", "sum: p.ch, above: 1"} {
		s := coretest.NewStory(t, ruleOf("", "over: all, processes: ['*'], for: 4s, when: p.ch == 1, "+form))
		s.Send("a", 0, 1)
		for at := int64(1000); at <= 20_000; at += 1000 {
			s.Pass(time.Second)
			switch beat(s, at, "a"); {
			case at == 9000:
				s.Save(coretest.FrameOf(s.Draft("b", 1000, 1)), coretest.FrameOf(s.Draft("b", 6000, 2)), coretest.FrameOf(s.Draft("b", at, 0)))
			case at > 9000:
				beat(s, at, "b")
			}
		}
		if len(covering(s, verdict.Violated, 2, 5500)) != 1 || len(covering(s, verdict.Clear, 2, 5500)) > 0 || len(covering(s, verdict.Clear, 2, 6500)) != 1 {
			t.Errorf("%s: %q", form, timelines(s))
		}
	}
}
