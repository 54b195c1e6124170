package oracle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// A clock that was measured under fast nodes restarts unmeasured, and the cluster's time then comes back to it.
func TestAKeptPlaceExcusesNoLatenessInAProof(t *testing.T) {
	t.Parallel()
	if findings, _ := (watch{}).audited(t, returning(day("clocks", 1287), time.Second/2)); len(findings) > 0 {
		t.Error(findings[0])
	}
}

// A state opens just after its partner's step, on a clock that nothing shows to be slow. A right clock that opened it before the step sends the same.
func TestTheAuditDatesAnUnmeasuredOpeningByItsReading(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{83029, 700069} {
		if findings, _ := (watch{}).audited(t, oracle.Forecast(seed, climates["foul"])); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
	// It still objects to a judge that ignores the step.
	w := oracle.Weather{Manners: []oracle.Manner{{}, {Measured: true, Steps: true}}, Mishaps: []oracle.Mishap{{Kind: oracle.Offset, Size: -int64(50 * time.Millisecond)}}}
	_, heedless := watch{}.audited(t, w)
	w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.Step, Who: 1, At: int64(time.Second), Size: -int64(3 * time.Second)})
	if findings := w.Run().Audit(heedless, 0); !slices.ContainsFunc(findings, func(f oracle.Finding) bool { return f.Kind == "clear under skew" }) {
		t.Errorf("the audit finds only %v", findings)
	}
}
