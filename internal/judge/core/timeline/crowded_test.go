package timeline_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// The pair is crowded in one delivery only, and a tip that a later one follows has far wider bounds than that.
func TestATipOnOtherClocksIsWeighedThoughAPairIsCrowded(t *testing.T) {
	script, d := coretest.Draw(292, allWorlds[slices.IndexFunc(allWorlds, func(w coretest.World) bool { return w.Name == "slow" })].Features)
	x, d := script.Run(), withFor(d)
	oneByOne := coretest.Delivery{Batch: 1, Lasting: d.Lasting}.Judge(t, x)
	if findings := sameList(coretest.PairViolations(oneByOne), coretest.PairViolations(d.Judge(t, x))); len(findings) > 0 {
		t.Error(findings)
	}
}
