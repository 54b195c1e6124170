package timeline_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// A tip that a later one follows has far wider bounds than that, or a later reading at its end.
func TestATipOnOtherClocksIsWeighedThoughAPairIsCrowded(t *testing.T) {
	for seed, name := range map[uint64]string{292: "slow", 107: "unsteady"} {
		script, d := coretest.Draw(seed, allWorlds[slices.IndexFunc(allWorlds, func(w coretest.World) bool { return w.Name == name })].Features)
		x, d := script.Run(), withFor(d)
		oneByOne := coretest.Delivery{Batch: 1, Lasting: d.Lasting}.Judge(t, x)
		if findings := sameList(coretest.PairViolations(oneByOne), coretest.PairViolations(d.Judge(t, x))); len(findings) > 0 {
			t.Error(seed, findings)
		}
	}
}

// b's late change meets two of a's runs, which begin a stretch each at one label. The first is proven, and the witness that joins them meets a tip of the second first.
func TestOfTwoStretchesOfOneLabelTheFirstTakesInTheOther(t *testing.T) {
	s := coretest.NewStory(t, "epsilon: 50ms\ntopology: [[a, b]]\nrules:\n  - {name: r, over: neighbours, for: 0s, when: a.ch + b.ch >= 5}\n")
	s.Send("a", 0, 1)
	s.Send("b", 0, 1)
	ofA, ofB := s.Draft("a", 1000, 3), s.Draft("b", 1020, 2)
	s.Save(coretest.FrameOf(ofA), coretest.FrameOf(ofB))
	s.Send("a", 1001, 3, ofB)
	s.Send("a", 1012, 2)
	s.Send("a", 1013, 3)
	s.Send("b", 1021, 2, ofA)
	s.Send("b", 1022, 3)
	beat(s, 2000)
	if got := coretest.PairViolations(s.Finish()); len(got) != 1 {
		t.Errorf("%q", got)
	}
}
