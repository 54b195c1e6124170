package counts_test

import (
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
