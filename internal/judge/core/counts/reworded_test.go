package counts_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// The violation is over at 9 s. Readers learn that from the next verdict of its predicate.
func TestAViolationEndsThoughAMemberJoinsJustAfterAChangeOfRules(t *testing.T) {
	const source = "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], at_least: 2, for: 1s, when: p.ch >= %d}]"
	unended := func(size int, joinsAt int64) bool {
		s, members := &story{Story: crowdStory(t, fmt.Sprintf(source, 0))}, numbered(size)
		s.set(members, 0, on)
		s.beat(members, 1000, 7000)
		s.SetRules(fmt.Sprintf(source, 1), coretest.T0+7200*coretest.Ms)
		s.set("wx", joinsAt, on)
		s.set(members+" wx", 9000, off)
		s.beat(members+" wx", 10_000, 25_000)
		s.Finish()
		first := slices.IndexFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated })
		if first < 0 {
			t.Fatalf("%d members have no violation", size)
		}
		last := s.Verdicts[first]
		for _, v := range s.Verdicts[first+1:] {
			if slices.Equal(v.Processes, last.Processes) && past.Ends(&v, last.From) {
				last = v
			}
		}
		return last.Status == verdict.Violated
	}
	for _, size := range []int{64, 65} {
		for _, joinsAt := range []int64{7200, 7500, 8500} {
			if unended(size, joinsAt) {
				t.Errorf("the last verdict of the first %d members is a violation, if another joins at %d", size, joinsAt)
			}
		}
	}
}
