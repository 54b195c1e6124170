package counts_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// While w1 is alone, the group is short of its size, so nothing proves its violation. The stretch goes on when w2 joins.
func TestAProofIsOnlyOfTheMembersThatItWasFoundFor(t *testing.T) {
	for _, joins := range []int64{2000, 12_000} {
		s := coretest.NewStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], size: 2, for: 0s, when: p.ch == 1}]")
		for at := int64(0); at <= 30_000; at += 500 {
			s.Send("w1", at, map[int64]int64{0: 2, 1000: 1, 20_000: 2}[at])
			if at >= joins {
				s.Send("w2", at, map[int64]int64{joins: 1}[at])
			}
			s.Pass(500 * time.Millisecond)
		}
		var got []string
		for _, v := range s.Verdicts {
			if v.Status == verdict.Violated {
				got = append(got, fmt.Sprint(v.Rule, v.Processes, " ", coretest.Tell(v)))
			}
		}
		if want := []string{"r[w1] possible 1000", fmt.Sprint("r[w1 w2] proven ", joins)}; !slices.Equal(got, want) {
			t.Errorf("the violations are %q, want %q", got, want)
		}
	}
}
