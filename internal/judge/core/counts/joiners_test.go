package counts_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/scenario"
)

const crowd = 300

// joinCrowd has members join 5 ms apart, and all satisfy the rule. Each millisecond, more may happen.
func joinCrowd(t *testing.T, size string, more func(s *coretest.Story, at int64)) []verdict.Verdict {
	s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], "+size+"when: p.ch > 0}]")
	for at := range int64(9000) {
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
		ended, again := false, false
		for _, v := range verdicts {
			from, to := (v.From-coretest.T0)/coretest.Ms, (v.To-coretest.T0)/coretest.Ms
			ended = ended || v.Status == verdict.Clear && from <= 720 && to >= 780
			again = again || v.Status == verdict.Violated && from == 802
			if v.Status == verdict.Clear && from < to && (from < 702 || to > 802) {
				t.Errorf("%s: %s", name, coretest.Tell(v))
			}
		}
		if !ended || !again {
			t.Errorf("%s:\n%s", name, scenario.Transcript(verdicts))
		}
	}
}

// citedAsCrowdLeaves has members with states of 15 KB leave a violation, some milliseconds apart.
func citedAsCrowdLeaves(t *testing.T, members int, apart int64) (cited int) {
	s := crowdStory(t, "epsilon: 5ms\nrules: [{name: r, over: all, processes: ['w*'], when: p.ch > 0}]")
	state, err := event.NewState(
		event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: on}},
		event.Field{Name: "config", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", 15_000)}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range members {
		first := s.Draft(fmt.Sprint("w", i), 0, on)
		last := s.Draft(fmt.Sprint("w", i), 500+apart*int64(i), 0)
		first.State, last.Last = state, true
		s.Put(coretest.FrameOf(first), coretest.FrameOf(last))
	}
	emptied := coretest.T0 + (500+apart*int64(members-1))*coretest.Ms
	for range 20 {
		s.Pass(time.Second)
	}
	for _, v := range s.Verdicts {
		if cited += len(v.Intervals); v.Status == verdict.Clear && v.From < min(v.To, emptied) {
			t.Error(coretest.Tell(v))
		}
	}
	if cited < members {
		t.Error("the violation is missing")
	}
	return cited
}

func TestACrowdWithLargeStatesThatLeavesAViolationFolds(t *testing.T) {
	if cited := citedAsCrowdLeaves(t, crowd, 1); cited > 20*crowd {
		t.Errorf("%d states are cited", cited)
	}
}

// They take 5 s, so to cite the group once a second would take 5 times its states.
func TestACrowdThatLeavesSlowlyIsCitedAboutOnceASecond(t *testing.T) {
	const members = 100
	if bug, cited := knownbug.Open(t, "leavers-cite-the-rest"), citedAsCrowdLeaves(t, members, 50); cited > 10*members {
		bug.Shows("%d states are cited", cited)
	}
}
