package report

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func TestFaultsNeitherHideNorPassForSlowMessages(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: hexagonal, towers: 30}\nfaults: [{kind: delay, at: [0s], by: 5ms, for: 1s}, {kind: pause, at: [1ms], for: 50ms}]")
	r, err := sim.Run(schedule.New(s, 1, 1).At(0), world.Locking)
	c := comparison{s: s, results: []measure.Result{r}}
	if got := c.overload(); err != nil || got != nil {
		t.Errorf("the faults alone gave %q, %v", got, err)
	}
	if c.results[0].Transit += time.Duration(r.Arrivals) * time.Millisecond; c.overload() == nil {
		t.Error("a queue of 1 ms gave no warning")
	}
}

func TestOutagesThatOverranAreWarnedOf(t *testing.T) {
	for overrun, want := range map[time.Duration]bool{0: false, 30 * time.Millisecond: true} {
		c := comparison{results: []measure.Result{{Tally: world.Tally{Downtime: time.Millisecond, Overrun: overrun}}}}
		if got := strings.Join(c.overrun(), ""); strings.Contains(got, "took 31 ms where the scenario says 1 ms") != want || !want && got != "" {
			t.Errorf("an overrun of %v gave %q", overrun, got)
		}
	}
}
