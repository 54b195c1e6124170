package core_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Only a pattern's member may come unannounced, so these rules list theirs.
func TestNoVerdictContradictsTheTimeSinceWhichARuleIsClear(t *testing.T) {
	coretest.ForSeeds(t, checkClearSince)
	// An edge was dropped while a member was down, and that restarted with a violation from before.
	checkClearSince(t, 191)
}

func checkClearSince(t *testing.T, seed uint64) {
	// A gap is widened backwards by epsilon.
	const widening = 8 * coretest.Ms
	source, calls, _ := randomCalls(t, seed)
	r, claims := coretest.NewRig(t, source, core.Config{PageEvents: 3}), map[string][]past.Period{}
	for _, c := range calls {
		c(r)
		for _, line := range reportOf(r).Rules {
			if line.Clear() && slices.Contains([]string{"edge", "lasting", "listed"}, line.Name) {
				claims[line.Name] = append(claims[line.Name], past.Between(line.Untroubled, line.Decided-widening))
			}
		}
	}
	for _, v := range r.Verdicts {
		if i := slices.IndexFunc(claims[v.Rule], past.Extent(&v).Meets); v.Status != verdict.Clear && i >= 0 {
			claim := claims[v.Rule][i]
			t.Fatalf("seed %d: %s %v: %s, but it was clear from %d to %d", seed, v.Rule, v.Processes, coretest.Tell(v), (claim.From-coretest.T0)/coretest.Ms, (claim.To-coretest.T0)/coretest.Ms)
		}
	}
}
