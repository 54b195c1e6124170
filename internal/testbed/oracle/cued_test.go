package oracle_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestNoWeatherBringsAWrongVerdictOnCuedSenders(t *testing.T) {
	inAllWeathers(t, watch{restores: 0.003}.audited, "fair-cued", "cued")
}

// freezeOnASlowPath has the first of two cued senders freeze just before one of its events, and stay behind.
// It is 4 ms behind already, so that a freeze which passes for jitter is enough for skew.
func freezeOnASlowPath(seed uint64) (day *oracle.Day, woke *oracle.Event) {
	const ms = int64(time.Millisecond)
	rng, manner := rand.New(rand.NewPCG(seed, 8)), oracle.Manner{Measured: true, Steps: true}
	w := oracle.Weather{Seed: seed, Manners: []oracle.Manner{manner, manner}, Cued: true}
	after := func(process string, t int64) *oracle.Event {
		return day.Events[slices.IndexFunc(day.Events, func(e *oracle.Event) bool { return e.Process == process && e.True > oracle.Origin+t })]
	}
	day = w.Run()
	own, other := after("p0", 2000*ms), after("p1", 0)
	freeze := 7 * ms / 2
	if seed%4 == 0 {
		freeze += rng.Int64N(ms << rng.IntN(10))
	}
	at := own.True - oracle.Origin - freeze - ms/10
	w.Mishaps = []oracle.Mishap{
		{Kind: oracle.PathUp, Size: 3 * ms / 2},
		{Kind: oracle.PathDown, Size: 3 * ms / 2},
		{Kind: oracle.Offset, Size: other.Time - other.True - (own.Time - own.True) - 4*ms},
		{Kind: oracle.Freeze, At: at, Size: -freeze},
	}
	day = w.Run()
	return day, after("p0", at)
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

func TestACuedSendersFreezeGivesNoWrongVerdictLiveOrInAnExport(t *testing.T) {
	t.Parallel()
	for seed := coretest.FirstSeed(); seed < coretest.FirstSeed()+*days; seed++ {
		day, woke := freezeOnASlowPath(seed)
		published := watch{}.follow(t, day)
		var live, checked []verdict.Verdict
		for _, v := range published {
			live = append(live, v.Verdict)
			// The late frame is judged by its own bounds.
			if v.Status != verdict.Uncertain && max(v.From, v.To) > woke.True+int64(100*time.Millisecond) {
				t.Fatalf("seed %d: %s, though p0 froze before its event %d", seed, oracle.Describe(v.Verdict), woke.Seq)
			}
		}
		var export []byte
		for _, e := range day.Events {
			export = jsonl.AppendEvent(export, &e.Event)
		}
		set, err := rules.Parse(day.Edition(0), "")
		if err == nil {
			_, err = check.Run(t.Context(), set, bytes.NewReader(export), func(v *verdict.Verdict) { checked = append(checked, *v.Clone()) })
		}
		if err != nil {
			t.Fatalf("seed %d: the export fails with %v", seed, err)
		}
		want, wantFrom := violationsAndSkew(live)
		got, gotFrom := violationsAndSkew(checked)
		if wantFrom == 0 || gotFrom != wantFrom || !slices.Equal(want, got) {
			t.Fatalf("seed %d: skew began at %d, and at %d in the export, which lost %q", seed, wantFrom, gotFrom, coretest.Without(want, got))
		}
		published = published[:0]
		for _, v := range checked {
			published = append(published, oracle.Published{Verdict: v, At: max(v.From, v.To)})
		}
		if findings := day.Audit(published, 0); len(findings) > 0 {
			t.Fatalf("seed %d: in the export: %v", seed, findings)
		}
	}
}
