package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// b falls silent at 1 s, and a change at 4 s replaces it and the condition. The old version waits for it, also once the new one has gone ahead.
func TestTimeThatAnEarlierVersionAwaitsIsUndecided(t *testing.T) {
	const rule = "over: all, processes: [a, '%s*'], when: p.ch == %d"
	s := coretest.NewStory(t, ruleOf("", fmt.Sprintf(rule, "b", 1)))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.Send("c", 0, 2)
	beat(s, 1000, "a", "b", "c")
	s.SetRules(ruleOf("", fmt.Sprintf(rule, "c", 3)), label(4000))
	for at := int64(2000); at < 20_000; at += 1000 {
		beat(s, at, "a", "c")
		s.Pass(time.Second)
		for _, then := range []int64{1500, at - 500} {
			undecided := func(f standing.Frontier) bool { return f.Unpublished.Meets(past.Instant(label(then))) }
			judged := len(covering(s, verdict.Clear, 2, then)) > 0
			if frontiers := s.Survey(core.Query{Frontiers: true}).Frontiers; !judged && !slices.ContainsFunc(frontiers, undecided) {
				t.Fatalf("at %d, nothing tells of %d: %+v", at, then, frontiers)
			}
		}
	}
}
