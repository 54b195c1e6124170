package report

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func TestSlowMessagesAreWarnedOf(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 3}\nnetwork: {delay: 1ms}")
	for took, want := range map[time.Duration]bool{time.Millisecond: false, 3 * time.Millisecond: true} {
		c := comparison{s: s, results: []measure.Result{{Tally: world.Tally{Transit: 10 * took, Arrivals: 10}}}}
		if got := strings.Join(c.overload(), ""); strings.Contains(got, "took 3 ms where the scenario says 1 ms") != want || !want && got != "" {
			t.Errorf("messages of %v gave %q", took, got)
		}
	}
}
