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
