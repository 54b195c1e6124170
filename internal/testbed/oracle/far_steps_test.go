package oracle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func mishap(kind oracle.MishapKind, at, size time.Duration) oracle.Mishap {
	return oracle.Mishap{Kind: kind, At: int64(at), Size: int64(size)}
}

func auditEach(t *testing.T, weathers map[string]oracle.Weather) {
	t.Helper()
	for name, w := range weathers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
				t.Fatal(findings[0])
			}
		})
	}
}

// onceMeasured has two measured senders, of which the first restarts in another manner and then steps every 2 s.
func onceMeasured(nodes time.Duration, then oracle.Manner, steps ...time.Duration) oracle.Weather {
	measured := oracle.Manner{Measured: true, Steps: true, Warm: true}
	w := oracle.Weather{Shift: int64(nodes), Manners: []oracle.Manner{measured, measured}}
	w.Mishaps = []oracle.Mishap{{Kind: oracle.Crash, At: int64(time.Second), Manner: then}}
	for i, step := range steps {
		w.Mishaps = append(w.Mishaps, mishap(oracle.Step, time.Duration(3+2*i)*time.Second, step))
	}
	return w
}

// The clock's frames arrive before their readings both before the step and after it.
func TestAKnownLeadHidesNoStep(t *testing.T) {
	auditEach(t, map[string]oracle.Weather{
		"back":         onceMeasured(-3*time.Second, oracle.Manner{Steps: true}, -400*time.Millisecond),
		"an hour back": onceMeasured(-2*time.Hour, oracle.Manner{Steps: true}, -time.Hour),
		"forward":      onceMeasured(-3*time.Second, oracle.Manner{}, 400*time.Millisecond),
	})
}

func TestAClockThatReturnsToItsKnownLeadIsTrustedAgain(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, -400 * time.Millisecond, 400 * time.Millisecond} {
		for _, manner := range []oracle.Manner{{}, {Steps: true}} {
			findings, published := watch{}.audited(t, onceMeasured(-3*time.Second, manner, step, -step))
			doubted := slices.ContainsFunc(published, func(v oracle.Published) bool {
				return v.Status == verdict.Uncertain && v.At > oracle.Origin+int64(10*time.Second)
			})
			// A step forward that it does not report counts until it restarts.
			if doubted && (manner.Steps || step < 0) || len(findings) > 0 {
				t.Errorf("%v %v: doubted %t, findings %v", step, manner, doubted, findings)
			}
		}
	}
}

func TestVerdictsGoOnAfterAFastClockGoesBackAndReturns(t *testing.T) {
	trip := []oracle.Mishap{mishap(oracle.Step, time.Second, -time.Hour), mishap(oracle.Step, 3*time.Second, time.Hour)}
	auditEach(t, map[string]oracle.Weather{
		"fast clock": {Manners: []oracle.Manner{{}, {}}, Mishaps: append([]oracle.Mishap{mishap(oracle.Offset, 0, 3*time.Second)}, trip...)},
		"slow nodes": {Shift: -int64(3 * time.Second), Manners: []oracle.Manner{{Offsets: true, Lies: true}, {}}, Mishaps: trip},
	})
}

func TestVerdictsGoOnAfterAClockFallsFromAFarPlace(t *testing.T) {
	const slow = -3 * time.Second
	auditEach(t, map[string]oracle.Weather{
		"and returns":              onceMeasured(slow, oracle.Manner{}, -time.Hour, time.Hour),
		"and overshoots":           onceMeasured(slow, oracle.Manner{}, -time.Hour, time.Hour+3*time.Second),
		"and overshoots by halves": onceMeasured(slow, oracle.Manner{}, -time.Hour, time.Hour/2, time.Hour),
		"and says so":              onceMeasured(slow, oracle.Manner{Offsets: true}, -time.Hour),
		"and reports its return":   onceMeasured(-slow, oracle.Manner{Offsets: true, Steps: true}, -time.Hour, time.Hour+2*time.Second),
		"and tells fast nodes so":  onceMeasured(-slow, oracle.Manner{Offsets: true}, -time.Hour),
	})
}

// The nodes are 50 ms slow. In this seed the first frames after the return are late by just the clock's lead.
func TestAClockThatReturnsShortOfItsLeadStaysInDoubt(t *testing.T) {
	reports := oracle.Manner{Steps: true}
	w := onceMeasured(-50*time.Millisecond, reports, -time.Hour, time.Hour-20*time.Millisecond)
	w.Seed, w.Mishaps = 715, slices.Insert(w.Mishaps, 1, oracle.Mishap{Kind: oracle.Crash, Who: 1, At: int64(time.Second), Manner: reports})
	auditEach(t, map[string]oracle.Weather{"by 20 ms": w})
}
