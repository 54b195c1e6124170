package oracle_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/check"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestNoWeatherBringsAWrongVerdictOnCuedSenders(t *testing.T) {
	inAllWeathers(t, watch{restores: 0.003}.audited, "fair-cued", "cued")
}

// freezeOnSlowPaths has the first of two cued senders freeze, and stay behind.
func freezeOnSlowPaths(seed uint64) (day *oracle.Day, woke *oracle.Event) {
	const ms = int64(time.Millisecond)
	rng, manner := rand.New(rand.NewPCG(seed, 8)), oracle.Manner{Measured: true, Steps: true}
	w := oracle.Weather{Seed: seed, Manners: []oracle.Manner{manner, manner}, Cued: true}
	delay := []int64{3 * ms / 2, 6 * ms}[seed%2]
	for who := range w.Manners {
		w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.PathUp, Who: who, Size: delay}, oracle.Mishap{Kind: oracle.PathDown, Who: who, Size: delay})
	}
	at := 2000*ms + rng.Int64N(100*ms)
	w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.Freeze, At: at, Size: -2*delay - 3*oracle.Epsilon - rng.Int64N(ms<<rng.IntN(10))})
	day = w.Run()
	return day, day.Events[slices.IndexFunc(day.Events, func(e *oracle.Event) bool { return e.Process == "p0" && e.True > oracle.Origin+at })]
}

// violationsAndSkew lists the violations of the pair, and when its skew began.
func violationsAndSkew(verdicts []verdict.Verdict) (violations []string, skewFrom int64) {
	for _, v := range slices.Backward(verdicts) {
		if v.Rule == "same" && v.Reason == verdict.Skew {
			skewFrom = v.From
		} else if v.Rule == "same" && v.Status == verdict.Violated {
			violations = append(violations, oracle.Cited(v))
		}
	}
	return violations, skewFrom
}

func TestNothingAfterACuedSendersFreezeIsJudgedLiveOrInAnExport(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*days; seed++ {
		day, woke := freezeOnSlowPaths(seed)
		published, err := watch{}.follow(day)
		if err != nil {
			t.Fatal(err)
		}
		var live, checked []verdict.Verdict
		for _, v := range published {
			live = append(live, v.Verdict)
			cites := slices.ContainsFunc(v.Intervals, func(i verdict.Interval) bool { return i.Stream == woke.Stream && i.Seq >= woke.Seq })
			if v.Status == verdict.Violated && cites || v.Status == verdict.Clear && v.To > woke.Time+oracle.Epsilon {
				t.Fatalf("seed %d: %s, though p0 froze before its event %d", seed, oracle.Describe(v.Verdict), woke.Seq)
			}
		}
		var export []byte
		for _, e := range day.Events {
			export = jsonl.AppendEvent(export, &e.Event)
		}
		set, err := rules.Parse(day.Edition(0), "")
		if err == nil {
			_, err = check.Run(t.Context(), set, bytes.NewReader(export), func(v *verdict.Verdict) { checked = append(checked, keep(v)) })
		}
		if err != nil || !bytes.Contains(export, []byte(`"checked"`)) {
			t.Fatalf("seed %d: the export has no closing measurement, or fails with %v", seed, err)
		}
		want, wantFrom := violationsAndSkew(live)
		if got, gotFrom := violationsAndSkew(checked); wantFrom == 0 || gotFrom != wantFrom || !slices.Equal(got, want) {
			t.Fatalf("seed %d: skew began at %d, and at %d in the export, which lost %q and gained %q", seed, wantFrom, gotFrom, without(want, got), without(got, want))
		}
	}
}
