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
	// These seeds once showed rare faults.
	for p := range truetime.AmendedPlays(count, 1222, 1767, 1827, 3789, 3907, 10096, 12292) {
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

// Two members make up a sum for half a second. Then a change replaces one of them with another, which is late, and the sum holds on.
func TestALateStretchIsViolatedUnderAllItsMembers(t *testing.T) {
	if err := truetime.DrawAmended(239).Perform(t).Fault(); err != nil {
		t.Error(err)
	}
}
