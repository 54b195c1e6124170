package clock_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/testbed/clockworld"
)

// New connections are slow in one direction at first, as after the nodes restart.
func TestQueuesOnNewConnectionsHideNoViolationOfGoodClocks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "queue-sets-clock-adrift")
	family := clockworld.Families[slices.IndexFunc(clockworld.Families, func(f clockworld.Family) bool { return f.Name == "no fault, queues" })]
	var c clockworld.Score
	for seed := uint64(2026); seed <= 2030; seed++ {
		s := family.Draw(seed)
		c.Add(s, judge(t, pairRule, s))
	}
	if c.True == 0 {
		t.Fatal("the stories have no violation")
	}
	if c.Lost+c.Hidden > 0 {
		bug.Shows("of %d true violations, %d are hidden, and %d of those are in clear time", c.True, c.Hidden, c.Lost)
	}
}
