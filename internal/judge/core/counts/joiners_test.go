package counts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

const crowd = 300

// joinCrowd has members join 5 ms apart, and all satisfy the rule. Each millisecond, more may happen.
func joinCrowd(t *testing.T, size string, more func(s *coretest.Story, at int64)) []verdict.Verdict {
	s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], "+size+"when: p.ch > 0}]")
	for at := int64(0); at <= 9000; at++ {
		if at%5 == 0 && at/5 < crowd {
			s.Put(coretest.FrameOf(s.Draft(fmt.Sprint("w", at/5), at, on)))
		}
		more(s, at)
		for i := int64(0); at%500 == 499 && i <= min(at/5, crowd-1); i++ {
			s.Put(coretest.FrameOf(s.Draft(fmt.Sprint("w", i), at, 0)))
		}
		if at%100 == 99 {
			s.Pass(100 * time.Millisecond)
		}
		if at == 5700 {
			s.Restore()
		}
	}
	return s.Verdicts
}

func TestACrowdThatJoinsAViolationIsNotCitedForEachJoiner(t *testing.T) {
	for _, size := range []string{"", fmt.Sprintf("size: %d, ", crowd)} {
		cited, whole := 0, 0
		for _, v := range joinCrowd(t, size, func(*coretest.Story, int64) {}) {
			if v.Status != verdict.Violated && v.To > v.From {
				t.Errorf("%q: %s", size, coretest.Tell(v))
			}
			if cited += len(v.Intervals); len(v.Intervals) == crowd {
				whole++
			}
		}
		if cited > 12*crowd || whole == 0 || whole > 2 {
			t.Errorf("%q: %d states are cited, and the whole group %d times", size, cited, whole)
		}
	}
}

func TestAJoinerThatNoWitnessCitesStillEndsTheViolation(t *testing.T) {
	for name, changes := range map[string]map[int64]int64{"at once": {702: off, 802: on}, "later": {602: on, 702: off, 802: on}} {
		verdicts := joinCrowd(t, "", func(s *coretest.Story, at int64) {
			if channel := changes[at]; channel != 0 || at > 802 && at%500 == 499 {
				s.Put(coretest.FrameOf(s.Draft("wx", at, channel)))
			}
		})
		clear, again := false, false
		for _, v := range verdicts {
			from, to := (v.From-coretest.T0)/coretest.Ms, (v.To-coretest.T0)/coretest.Ms
			clear = clear || v.Status == verdict.Clear && from <= 720 && to >= 780
			again = again || v.Status == verdict.Violated && from == 802
			if v.Status == verdict.Clear && from < to && (from < 702 || to > 802) {
				t.Errorf("%s: %s", name, coretest.Tell(v))
			}
		}
		if !clear || !again {
			t.Errorf("%s:\n%s", name, scenario.Transcript(verdicts))
		}
	}
}
