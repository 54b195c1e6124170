package counts_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// finishedViolations ends a story, and tells its violations.
func (s *story) finishedViolations() (told []string) {
	for _, v := range s.Finish() {
		if v.Status == verdict.Violated {
			told = append(told, coretest.Tell(v))
		}
	}
	return told
}

// No member counts from 450 to 457 ms, as bounds of 0.1 ms show. Only the stretch after that lasts.
func TestABreakThatBoundsShowEndsACountsStretch(t *testing.T) {
	bug := knownbug.Open(t, "count-bridges-a-break")
	s := newStory(t, "processes: [a, b], at_least: 1, for: 500ms")
	s.margins = map[string]int64{"a": 100, "b": 100}
	s.set("a", 0, on)
	s.set("b", 0, off)
	s.set("a", 450, off)
	s.set("b", 457, on)
	s.set("a b", 1000, off)
	told := s.finishedViolations()
	if slices.Equal(told, []string{"proven 0"}) {
		bug.Shows("a's 450 ms are cited as proven")
	}
	if !slices.Equal(told, []string{"proven 457"}) {
		t.Errorf("got %q", told)
	}
}

// If b's clock is 3 ms behind a's, b was the whole group for 1 ms.
func TestTheLastMemberOfAGroupMayBeEither(t *testing.T) {
	bug := knownbug.Open(t, "last-member-misses-violation")
	s := newStory(t, "processes: ['*']")
	s.set("a", 0, off)
	s.set("b", 0, on)
	s.Close("b", 98)
	s.Close("a", 100)
	if len(s.finishedViolations()) == 0 {
		bug.Shows("it is all clear")
	}
}
