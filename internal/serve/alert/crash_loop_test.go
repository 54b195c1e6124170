package alert

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAMembersGapsAddUpIfTheyTouch(t *testing.T) {
	s := newScene(t)
	s.setRules(s.now, &rules.Set{Rules: []rules.Rule{{Name: "r", Over: rules.Pairs, Patterns: []string{"t*"}}}})
	gaps := func(from time.Duration) {
		for member, length := range map[string]time.Duration{"t1": 19 * time.Second, "t2": 20 * time.Second} {
			name := &verdict.Predicate{Rule: verdict.MemberRule("r", 0), Processes: []string{member}}
			s.see(verdict.Verdict{Predicate: name, Status: verdict.Uncertain, Reason: verdict.Gap, From: int64(from), To: int64(from + length)})
		}
	}
	gaps(0)
	gaps(20 * time.Second)
	s.expect(0)
	gaps(40 * time.Second)
	s.expect(0, "firing: r is uncertain (gap) for t2")
	for from := time.Minute; from < 3*time.Minute; from += 20 * time.Second {
		gaps(from)
		s.expect(20 * time.Second)
	}
	s.expect(time.Minute, "resolved: r is uncertain (gap) for t2")
}
