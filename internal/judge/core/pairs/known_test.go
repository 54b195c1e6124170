package pairs_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b begins in a's state 2 ms after a has closed, by a clock that may be 10 ms out.
func TestAHandoverOnSkewedClocksIsNotPassedOver(t *testing.T) {
	bug := knownbug.Open(t, "skewed-handover-unreported")
	s := coretest.NewStory(t, "epsilon: 5ms\nrules:\n  - {name: r, over: pairs, processes: ['*'], when: a.ch == b.ch}\n")
	live := func(process string, from, to, margin int64) {
		first := s.Draft(process, from, 1)
		first.HasOffset, first.Offset = true, event.Range{Lo: -margin * coretest.Ms, Hi: margin * coretest.Ms}
		last := s.Draft(process, to, 0)
		last.Last = true
		s.Put(coretest.FrameOf(first), coretest.FrameOf(last))
	}
	live("a", 0, 100, 0)
	live("b", 102, 200, 10)
	if !slices.ContainsFunc(s.Finish(), func(v verdict.Verdict) bool { return v.Status != verdict.Clear }) {
		bug.Shows("the pair has neither a violation nor a doubt")
	}
}
