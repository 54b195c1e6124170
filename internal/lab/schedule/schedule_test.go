package schedule

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
)

func TestOnlySeedAndTrialChangeASchedule(t *testing.T) {
	lines := func(seed uint64, trial int) []byte {
		return New(labtest.Scenario(t, labtest.Storm), seed, trial).AppendLines(nil)
	}
	first := lines(7, 1)
	if !bytes.Equal(first, lines(7, 1)) || bytes.Equal(first, lines(8, 1)) || len(first) == len(lines(7, 2)) {
		t.Error("a schedule must be repeatable, and differ between seeds and between trials")
	}
	kinds := map[string]bool{}
	for line := range bytes.Lines(first) {
		var entry struct{ Kind string }
		if err := json.Unmarshal(line, &entry); err != nil {
			t.Fatalf("%s: %v", line, err)
		}
		kinds[entry.Kind] = true
	}
	if len(kinds) != len(scenario.Counts{})+1 {
		t.Errorf("the schedule has the kinds %v", kinds)
	}
}

func TestAHigherRateOnlyAddsFaults(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 100}\nduration: 1s\nfaults: [{kind: perturb, rate: 10, sweep: [0, 40]}]")
	trial := New(s, 1, 1)
	for i, rate := range s.Rates {
		faults := trial.At(rate).Faults
		if want := 100 * rate; math.Abs(float64(len(faults))-want) > 4*math.Sqrt(want) {
			t.Errorf("at rate %v there are %d faults", rate, len(faults))
		}
		for _, f := range trial.At(s.Rates[max(i-1, 0)]).Faults {
			if !slices.Contains(faults, f) {
				t.Fatalf("%+v is missing at rate %v", f, rate)
			}
		}
	}
}

func TestOutagesOfOneProcessDoNotOverlap(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 9}\nfaults: [{kind: crash, rate: 100, for: 20ms}, {kind: pause, rate: 100, for: 5ms}]")
	outages := New(s, 1, 1).At(s.OwnRate()).Outages()
	for i, o := range outages {
		if o.Over != (i%2 == 1) || o.At > s.Duration {
			t.Fatalf("outage %d is %+v", i, o)
		}
	}
	if len(outages) < 10 {
		t.Errorf("there are only %d outages", len(outages))
	}
}
