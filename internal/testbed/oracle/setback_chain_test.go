package oracle_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// The nodes go back 3 s, so a receipt arrives long before the reading that its chain began at.
func TestAChainRefutesAfterTheClustersTimeHasGoneBack(t *testing.T) {
	t.Parallel()
	findings, _ := watch{}.audited(oracle.Forecast(70430, climates["nodes"]))
	for _, f := range findings {
		if !stalledBySetback(f) {
			t.Error(f)
		}
	}
}
