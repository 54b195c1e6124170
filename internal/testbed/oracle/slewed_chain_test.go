package oracle_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// The nodes' clocks go back 3 s while a chain is under way.
func TestAChainRefutesAfterTheNodesClocksHaveGoneBack(t *testing.T) {
	t.Parallel()
	findings, _ := watch{}.audited(t, oracle.Forecast(70430, climates["nodes"]))
	for _, f := range findings {
		t.Error(f)
	}
}
