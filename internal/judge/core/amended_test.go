package core_test

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

// Lists, patterns, roles, sizes, edges and their values change while members join, stall and leave, under every kind of rule.
func TestAChangeOfTheRulesDisturbsOnlyWhatItTouches(t *testing.T) {
	t.Parallel()
	count := uint64(120)
	if testing.Short() {
		count = 24
	}
	faults := map[string][]uint64{}
	for p := range truetime.AmendedPlays(count) {
		err := p.Perform(t).Fault()
		if err == nil {
			continue
		}
		kind, _, _ := strings.Cut(err.Error(), " at ")
		if len(faults) == 0 {
			t.Logf("seed %d: %v\n%v", p.Seed, err, p)
		}
		faults[kind] = append(faults[kind], p.Seed)
	}
	for kind, seeds := range faults {
		t.Errorf("%s: %d seeds, such as %v", kind, len(seeds), seeds[:min(len(seeds), 20)])
	}
}
