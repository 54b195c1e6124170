package oracle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// slewing sets most nodes' clocks back at once, so that the cluster's time slews all day.
func slewing(w oracle.Weather) oracle.Weather {
	back := func(node int) oracle.Mishap {
		return oracle.Mishap{Kind: oracle.NodeStep, Who: node, At: int64(100 * time.Millisecond), Size: -int64(time.Hour)}
	}
	w.Mishaps = slices.Concat([]oracle.Mishap{back(0), back(1)}, w.Mishaps)
	return w
}

func TestASlewHidesNoSkewOrViolationOfMeasuredClocks(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{53, 71, 81, 103, 142, 222, 229, 266} {
		w := oracle.Forecast(seed, climates["measured"])
		w.Bystanders = 0
		if findings, _ := (watch{}).audited(slewing(w)); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
}

func TestASlewLeavesNoDoubtOfAPairOnASlowPath(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{83, 291, 391} {
		if findings, _ := (watch{}).audited(oracle.Forecast(seed, climates["nodes-measured"])); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
}

func TestASlewDoesNotExcuseAnUnmeasuredClocksStepBack(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "step-in-a-slew")
	w := oracle.Weather{
		Manners: []oracle.Manner{{Steps: true}, {Steps: true}},
		Mishaps: []oracle.Mishap{{Kind: oracle.Step, At: int64(3 * time.Second), Size: -int64(50 * time.Millisecond)}},
	}
	if findings, _ := (watch{}).audited(w); len(findings) > 0 {
		t.Fatalf("with no slew: %v", findings[0])
	}
	if findings, _ := (watch{}).audited(slewing(w)); len(findings) > 0 {
		bug.Shows("%v", findings[0])
	}
}

func TestAMixedPairsTimeIsJudgedOnceWhenAMemberReturnsUnderFastNodes(t *testing.T) {
	t.Parallel()
	w := oracle.Weather{
		Manners: []oracle.Manner{{Measured: true, Warm: true}, {}}, Pattern: true, Shift: int64(time.Hour),
		Mishaps: []oracle.Mishap{{Kind: oracle.Close, Who: 1, At: int64(time.Second), Size: int64(20 * time.Millisecond)}},
	}
	if findings, _ := (watch{}).audited(w); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}
