package counts_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func crowdStory(t *testing.T, source string) *coretest.Story {
	s := coretest.NewStory(t, source)
	s.Rig = coretest.NewRig(t, source, core.Config{})
	return s
}

func TestAnUnmeasuredCrowdThatJoinsWithinEpsilonCostsInProportion(t *testing.T) {
	work := func(members int) int {
		s := crowdStory(t, "epsilon: 5ms\nrules:\n  - {name: r, over: all, processes: ['w*'], when: p.ch > 0}\n")
		for _, at := range []int64{0, 100} {
			for i := range members {
				s.Put(coretest.FrameOf(s.Draft(fmt.Sprint("w", i), at+int64(i%5), on)))
			}
		}
		s.Finish()
		return s.Work().Trials + s.Work().Hits
	}
	if few, many := work(100), work(400); few == 0 || many > 5*few {
		t.Errorf("100 members take %d units of work, and 400 take %d", few, many)
	}
}

// renewing plays a group of 100 whose members all satisfy the rule, and keep setting their states anew.
func renewing(t *testing.T, fold bool) []verdict.Verdict {
	members := numbered(100)
	s := crowdStory(t, fmt.Sprintf("epsilon: 5ms\nfold: %t\nrules:\n  - {name: r, over: all, %s, at_least: 100, when: p.ch > 0}\n", fold, listed(members)))
	random := rand.New(rand.NewPCG(1, 1))
	for at := range int64(500) {
		for i := range 100 {
			if at == 0 || at == 499 || random.IntN(10) == 0 {
				ev := s.Draft(fmt.Sprint("w", i+1), at, on)
				ev.Time += int64(i) * 10_000
				s.Put(coretest.FrameOf(ev))
			}
		}
	}
	s.Settle()
	return s.Verdicts
}

func TestALargeGroupsStormFoldsAndLeavesNoTimeClear(t *testing.T) {
	plain, folded := renewing(t, false), renewing(t, true)
	folds := 0
	for _, v := range append(plain, folded...) {
		if v.Status != verdict.Violated || v.To-v.From > 100*coretest.Ms {
			t.Fatal(coretest.Tell(v))
		}
		if v.Folded {
			folds++
		}
	}
	if folds == 0 || len(folded) > len(plain)/3 {
		t.Errorf("%d of %d verdicts are folded, in place of %d", folds, len(folded), len(plain))
	}
}
