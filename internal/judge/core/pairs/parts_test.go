package pairs_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// closesInDoubt returns a member's three events. The last has bounds as wide as after a freeze.
func closesInDoubt(s *coretest.Story, member int) (frames []event.Frame) {
	for i, early := range []int64{ms / 10, ms / 10, 900 * ms} {
		ev := s.Draft(fmt.Sprint("t", member), int64(i+1)*1000, int64(member+1))
		ev.HasState, ev.Last, ev.Measured.N = i == 0, i == 2, 1
		ev.Measured.Bounds[0] = event.Bound{Ref: 7, Range: event.Range{Lo: -early, Hi: ms / 10}}
		frames = append(frames, coretest.FrameOf(ev))
	}
	return frames
}

// doubtsInParts saves such members so many at a time. It counts the pairs that are in doubt, and the verdicts that say so.
func doubtsInParts(t *testing.T, members, part int) (doubted, count int) {
	s := coretest.NewStory(t, "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [t*], when: a.ch == b.ch}]")
	for m := range members {
		if s.Put(closesInDoubt(s, m)...); (m+1)%part == 0 {
			s.Pass(time.Second / 10)
		}
	}
	s.Pass(10 * time.Second)
	inDoubt := map[string]bool{}
	for _, v := range s.Finish() {
		if v.Status == verdict.Violated {
			t.Fatal(v.Processes, coretest.Tell(v))
		}
		if v.Reason == verdict.Skew && !v.Quiet {
			count++
			inDoubt[fmt.Sprint(v.Processes)] = true
		}
	}
	for a := range members {
		for b := range a {
			pair := []string{fmt.Sprint("t", a), fmt.Sprint("t", b)}
			if slices.Sort(pair); inDoubt[fmt.Sprint(pair)] || inDoubt[fmt.Sprint(pair[:1])] || inDoubt[fmt.Sprint(pair[1:])] {
				doubted++
			}
		}
	}
	return doubted, count
}

// The pairs of the first 64 members have their own verdicts, since the group is small until the others come.
func TestAHistoryThatIsSavedInPartsDoubtsTheSamePairsWithNoVerdictForEach(t *testing.T) {
	t.Parallel()
	const members = 200
	for part, most := range map[int]int{members: members, 50: 50 * members, 10: 64 * members} {
		if doubted, count := doubtsInParts(t, members, part); doubted != members*(members-1)/2 || count > most {
			t.Errorf("in parts of %d, %d verdicts doubt %d pairs", part, count, doubted)
		}
	}
}
