package clock_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/clockworld"
)

// New connections are slow in one direction at first, as after the nodes restart.
func TestQueuesOnNewConnectionsHideNoViolationOfGoodClocks(t *testing.T) {
	t.Parallel()
	family := clockworld.Families[slices.IndexFunc(clockworld.Families, func(f clockworld.Family) bool { return f.Name == "no fault, queues" })]
	var c clockworld.Score
	for seed := uint64(2026); seed <= 2030; seed++ {
		s := family.Draw(seed)
		c.Add(s, judge(t, pairRule, s))
	}
	if c.True == 0 || c.Lost+c.Hidden > 0 {
		t.Errorf("of %d true violations, %d are hidden, and %d of those are in clear time", c.True, c.Hidden, c.Lost)
	}
}
