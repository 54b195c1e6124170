package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A reader may ask only for a partner, and a report has a line for each predicate. Neither would find a gap that named the one process.
func TestALateContestIsAGapOfEachPredicateThatHadTheName(t *testing.T) {
	const edges = "topology: [[a, b], [c, a], [b, c]]"
	for _, c := range []struct {
		name, rule string
		// The rule is reworded at 5 s, and the contest is heard so long after.
		after      time.Duration
		largeGroup int
		want       string
	}{
		{"edges", "over: neighbours, when: a.ch == b.ch", 0, 0, "ab 1000-4000, ca 2000-4000"},
		{"pairs", "over: pairs, processes: ['*'], when: a.ch == b.ch", 0, 0, "ab 1000-4000, ac 2000-4000"},
		{"a large group", "over: pairs, processes: ['*'], when: a.ch == b.ch", 0, 2, "a 1000-4000"},
		{"all", "over: all, processes: ['*'], when: p.ch == 9", 0, 0, "ab 1000-2000, abc 2000-4000"},
		{"an old version that is kept", "over: pairs, processes: [a, b], when: a.ch == b.ch", 10 * time.Second, 0, "ab 1000-4000"},
		{"one that is dropped", "over: pairs, processes: [a, b], when: a.ch == b.ch", 2 * time.Minute, 0, "ab 1000-4000"},
	} {
		s := coretest.NewStory(t, ruleOf(edges, c.rule))
		s.Rig = coretest.NewRig(t, ruleOf(edges, c.rule), core.Config{LargeGroup: c.largeGroup})
		s.Send("a", 0, 1)
		s.Send("b", 0, 2)
		s.Send("c", 2000, 3)
		if c.after > 0 {
			s.SetRules(ruleOf(edges, c.rule+" && true"), label(5000))
		}
		beat(s, 6000, "a", "b", "c")
		s.Pass(c.after + 6*time.Second)
		s.Verdicts = nil
		s.Contest("a", label(1000), label(4000))
		s.Restore()
		s.Settle()
		var got []string
		for _, v := range s.Verdicts {
			if v.Late() && v.Message != "" {
				got = append(got, fmt.Sprint(strings.Join(v.Processes, ""), strings.TrimSuffix(strings.TrimPrefix(coretest.Tell(v), "uncertain gap"), " ended")))
			}
		}
		if slices.Sort(got); strings.Join(got, ", ") != c.want {
			t.Errorf("%s: the gaps are %q, want %s", c.name, got, c.want)
		}
	}
}
