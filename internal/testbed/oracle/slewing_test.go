package oracle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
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

// In each, a skewed member sets a state with the last event before it closes or crashes.
func TestAStateOfAnIncarnationsLastInstantIsNotReportedUnderSkew(t *testing.T) {
	t.Parallel()
	counted := day("measured", 93)
	for name, test := range map[string]struct {
		watch
		oracle.Weather
	}{
		"a close":                {Weather: slewing(day("measured", 229))},
		"a crash, in a count":    {watch{count: oracle.DrawCount(counted.Seed, len(counted.Manners))}, counted},
		"a crash, among offsets": {Weather: oracle.Forecast(36, climates["clocks"])},
	} {
		if findings, _ := test.audited(t, test.Weather); len(findings) > 0 {
			t.Errorf("%s: %v", name, findings[0])
		}
	}
}

func TestASlewHidesNoSkewOrViolationOfMeasuredClocks(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{53, 71, 81, 103, 142, 222, 266} {
		w := oracle.Forecast(seed, climates["measured"])
		w.Bystanders = 0
		if findings, _ := (watch{}).audited(t, slewing(w)); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
}

func TestASlewLeavesNoDoubtOfAPairOnASlowPath(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{83, 137, 291, 391} {
		if findings, _ := (watch{}).audited(t, oracle.Forecast(seed, climates["nodes-measured"])); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
}

// day is a climate's weather, without the bystanders that make it slow.
func day(climate string, seed uint64) oracle.Weather {
	w := oracle.Forecast(seed, climates[climate])
	w.Bystanders = 0
	return w
}

// returning starts the nodes fast, and sets most of them right at once.
func returning(w oracle.Weather, fast time.Duration) oracle.Weather {
	w = slewing(w)
	w.Shift, w.Mishaps[0].Size, w.Mishaps[1].Size = int64(fast), -int64(fast), -int64(fast)
	return w
}

func TestASlewDoesNotExcuseAnUnmeasuredClocksStepBack(t *testing.T) {
	t.Parallel()
	w := oracle.Weather{
		Manners: []oracle.Manner{{Steps: true}, {Steps: true}},
		Mishaps: []oracle.Mishap{{Kind: oracle.Step, At: int64(3 * time.Second), Size: -int64(50 * time.Millisecond)}},
	}
	for name, w := range map[string]oracle.Weather{"no slew": w, "all day": slewing(w), "one that ends": returning(w, time.Second/2)} {
		if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
			t.Errorf("%s: %v", name, findings[0])
		}
	}
}

func TestAStepInASlewThatSetsAClockRightIsExcusedWhenTheSlewEnds(t *testing.T) {
	t.Parallel()
	const lead = int64(400 * time.Millisecond)
	_, published := watch{}.audited(t, returning(oracle.Weather{
		Manners: []oracle.Manner{{Steps: true}, {Steps: true}},
		Mishaps: []oracle.Mishap{{Kind: oracle.Offset, Size: lead}, {Kind: oracle.Step, At: int64(3 * time.Second), Size: -lead}},
	}, time.Second/2))
	for _, v := range published {
		if v.Status == verdict.Uncertain && v.To > oracle.Origin+int64(8*time.Second) {
			t.Fatal(oracle.Describe(v.Verdict))
		}
	}
	if last := published[len(published)-1]; last.From < oracle.Origin+int64(15*time.Second) {
		t.Fatal("the last verdict is ", oracle.Describe(last.Verdict))
	}
}

func TestASlewMisleadsNothingThatIsKnownOfUnmeasuredClocks(t *testing.T) {
	t.Parallel()
	for name, w := range map[string]oracle.Weather{
		"small steps back":                      slewing(day("clocks", 126)),
		"a step that sets a clock right":        slewing(day("clocks", 557)),
		"a step to the time of fast nodes":      returning(day("clocks", 146), time.Hour),
		"a place kept over a restart":           returning(day("clocks", 219), time.Hour),
		"two such places":                       returning(day("clocks", 38), time.Second/2),
		"a place that an offset gave":           returning(day("clocks", 414), time.Second/2),
		"a measured clock that the time passes": returning(day("clocks", 1010), time.Second/2),
		"a lead as the slew ends":               returning(day("clocks", 192), time.Second/2),
	} {
		if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
			t.Errorf("%s: %v", name, findings[0])
		}
	}
}

func TestRestoreChangesNoVerdictInASlew(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		w.Bystanders = 0
		return restored(t, returning(w, time.Second/2))
	}, "clocks")
}

func TestAMixedPairsTimeIsJudgedOnceWhenAMemberReturnsUnderFastNodes(t *testing.T) {
	t.Parallel()
	w := oracle.Weather{
		Manners: []oracle.Manner{{Measured: true, Warm: true}, {}}, Pattern: true, Shift: int64(time.Hour),
		Mishaps: []oracle.Mishap{{Kind: oracle.Close, Who: 1, At: int64(time.Second), Size: int64(20 * time.Millisecond)}},
	}
	if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}

func TestAMixedPairsFirstInstantIsJudgedOnceUnderFastNodes(t *testing.T) {
	t.Parallel()
	if findings, _ := (watch{}).audited(t, returning(day("fair", 355), time.Second/2)); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}

func TestTheAuditAsksNoMoreThanTheEvidenceShows(t *testing.T) {
	t.Parallel()
	fast := func(w oracle.Weather) oracle.Weather {
		w.Shift = int64(time.Hour)
		return w
	}
	for name, w := range map[string]oracle.Weather{
		"a false first offset after a step back":    day("clocks", 390),
		"a first offset beside a false one":         fast(day("clocks", 256)),
		"nodes that are out as far as an offset":    day("foul", 311),
		"an unreported slew from a kept place":      fast(day("clocks", 277)),
		"unmeasured bystanders under fast nodes":    fast(oracle.Forecast(362, climates["fair"])),
		"a crash while a frame is held up":          day("nodes-measured", 311),
		"a step from an hour behind, on slow nodes": slewing(day("clocks", 280)),
	} {
		if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
			t.Errorf("%s: %v", name, findings[0])
		}
	}
}

// The audit knows of no evidence that shows this skew, so the test reads the verdicts itself.
func TestASlewThatPassesAMeasuredClockEndsNoDoubt(t *testing.T) {
	t.Parallel()
	measured, reports := oracle.Manner{Measured: true, Warm: true, Steps: true}, oracle.Manner{Offsets: true}
	both, lies := oracle.Manner{Measured: true, Warm: true, Offsets: true}, oracle.Manner{Measured: true, Warm: true, Offsets: true, Lies: true}
	slow := oracle.Mishap{Kind: oracle.Offset, Who: 1, Size: -int64(100 * time.Millisecond)}
	far := oracle.Mishap{Kind: oracle.PathDown, Who: 1, Size: int64(time.Second / 2)}
	for name, w := range map[string]oracle.Weather{
		"a partner with an offset":     {Manners: []oracle.Manner{measured, reports}},
		"one with nothing":             {Manners: []oracle.Manner{measured, {}}},
		"one that owns to being slow":  {Manners: []oracle.Manner{measured, reports}, Mishaps: []oracle.Mishap{slow}},
		"the same, measured from afar": {Manners: []oracle.Manner{measured, both}, Mishaps: []oracle.Mishap{slow, far}},
		"a false offset of its own":    {Manners: []oracle.Manner{lies, reports}},
		"a large group":                {Manners: []oracle.Manner{measured, reports}, Bystanders: 16},
	} {
		w.Seed, w.Mishaps = 1, append(w.Mishaps, oracle.Mishap{Kind: oracle.Offset, Size: int64(300 * time.Millisecond)})
		findings, published := watch{restores: 0.02}.audited(t, returning(w, time.Second/2))
		if len(findings) > 0 || len(published) == 0 {
			t.Errorf("%s: %d verdicts, and the audit finds %v", name, len(published), findings)
		}
		for _, v := range published {
			if v.Status == verdict.Clear || v.Proven {
				t.Errorf("%s: the clocks are far apart: %s", name, oracle.Describe(v.Verdict))
			}
		}
	}
}

func TestAMeasuredClockAgreesWithAnOffsetOnceTheSlewEnds(t *testing.T) {
	t.Parallel()
	findings, published := watch{}.audited(t, returning(oracle.Weather{
		Manners: []oracle.Manner{{Measured: true, Warm: true}, {Offsets: true}},
	}, time.Second/2))
	if len(findings) > 0 {
		t.Fatal(findings[0])
	}
	// The slew ends at 6.1 s.
	const settled = oracle.Origin + int64(6200*time.Millisecond)
	for _, v := range published {
		if v.Reason == verdict.Skew && v.To > settled {
			t.Fatal(oracle.Describe(v.Verdict))
		}
	}
	if last := published[len(published)-1]; last.From < settled {
		t.Fatal("the last verdict is ", oracle.Describe(last.Verdict))
	}
}
