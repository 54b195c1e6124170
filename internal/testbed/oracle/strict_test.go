package oracle_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// Each form of rule in each small world, with prompt and with late events. Other tests hold these verdicts to the usual audit.
func TestNothingIsRepeatedOrLeftInDoubtUnderAnyName(t *testing.T) {
	worlds := slices.DeleteFunc(slices.Concat(coretest.GoodWorlds, coretest.BadWorlds, rareWorlds), func(w coretest.World) bool {
		return w.Actions > 200 || w.Hub || w.Change != 0 || w.Coarse
	})
	forms := []string{"plain", "count", "for", "count for", "large count", "large"}
	coretest.ForAll(t, worlds, func(t *testing.T, x *oracle.Execution, d coretest.Delivery) ([]oracle.Finding, []verdict.Verdict) {
		form := forms[d.Seed/2%uint64(len(forms))]
		if strings.Contains(form, "count") {
			d.Count = oracle.DrawCount(d.Seed, x.Processes)
		}
		if strings.Contains(form, "for") {
			d.Lasting = &oracle.Lasting{For: []int64{0, 1, 3, 6, 9, 14, 25}[d.Seed%7] * coretest.Ms, Count: d.Count}
		}
		if strings.Contains(form, "large") {
			d.Config.LargeGroup = 1
		}
		if form == "large count" {
			d.Count.Pattern, d.Count.Sized = false, false
		}
		if d.Seed%2 == 1 {
			d.Tick, d.Burst = time.Second, 20
		}
		_, verdicts := coretest.Agrees(t, x, d)
		return x.Strict(verdicts, d.Count, d.Lasting), verdicts
	})
}
