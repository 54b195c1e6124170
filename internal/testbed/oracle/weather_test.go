package oracle_test

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

var (
	days  = flag.Uint64("days", testload.Seeds(20), "weathers to try for each property and climate")
	diary = flag.Bool("diary", false, "list a failing day's events and verdicts")
)

var climates = map[string]oracle.Climate{
	"fair":           {},
	"fair-measured":  {Measured: true},
	"nodes":          {BadNodes: true},
	"nodes-measured": {BadNodes: true, Measured: true},
	"clocks":         {BadClocks: true},
	"measured":       {BadClocks: true, Measured: true},
	"fair-cued":      {Measured: true, Cued: true},
	"cued":           {BadClocks: true, Measured: true, Cued: true},
	"foul":           {BadClocks: true, BadNodes: true},
}

// failedInClimate is as failedInWorld.
var failedInClimate = map[string][]uint64{"clocks": {19}, "nodes-measured": {7}, "foul": {13, 19}}

// outlook returns what is wrong in some weather, and the verdicts that show it.
type outlook func(w oracle.Weather) ([]oracle.Finding, []oracle.Published)

// inAllWeathers tries an outlook on many seeds, and shrinks each that fails.
func inAllWeathers(t *testing.T, holds outlook, names ...string) {
	t.Helper()
	count := *days
	if testing.Short() {
		count = count/30 + 1
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seedsToPlay(count, failedInClimate[name]) {
				w := oracle.Forecast(seed, climates[name])
				if findings, _ := holds(w); len(findings) > 0 {
					t.Errorf("replay with: go test ./internal/testbed/oracle -run '%s$' -seed %d -days 1 -diary\n%s", t.Name(), seed, shrunk(w, holds, findings[0].Kind))
				}
			}
		})
	}
}

func shrunk(w oracle.Weather, holds outlook, kind string) string {
	sameKind := func(f oracle.Finding) bool { return f.Kind == kind }
	w = w.Shrink(func(w oracle.Weather) bool {
		findings, _ := holds(w)
		return slices.ContainsFunc(findings, sameKind)
	})
	findings, published := holds(w)
	finding := findings[slices.IndexFunc(findings, sameKind)]
	var b strings.Builder
	if fmt.Fprintf(&b, "%v\n%v", finding, w); !*diary {
		return b.String()
	}
	fmt.Fprint(&b, w.Run().Execution)
	for _, v := range published {
		if concerns(finding, v.Verdict) {
			fmt.Fprintln(&b, "=>", oracle.Describe(v.Verdict), "at", time.Duration(v.At-oracle.Origin))
		}
	}
	return b.String()
}

func (w watch) audited(weather oracle.Weather) ([]oracle.Finding, []oracle.Published) {
	day := weather.Run()
	var published []oracle.Published
	for w.shard = range max(w.shards, 1) {
		own, err := w.follow(day)
		if err != nil {
			return failed(err), nil
		}
		published = append(published, own...)
	}
	if w.lasting != nil {
		return w.lasting.AuditDay(day, published, w.begins+2*tick), published
	}
	return day.Audit(published, w.begins+2*tick), published
}

func TestNoWeatherBringsAWrongVerdict(t *testing.T) {
	inAllWeathers(t, watch{}.audited, "fair", "nodes", "nodes-measured", "clocks", "measured", "foul")
}

func TestASetbackDoesNotStopAMeasuredAndAPlainSendersPair(t *testing.T) {
	w := oracle.Weather{Manners: []oracle.Manner{{Measured: true, Warm: true}, {}}}
	for node := range 2 {
		w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.NodeStep, Who: node, At: int64(time.Second), Size: -int64(time.Hour)})
	}
	if findings, _ := (watch{}).audited(w); len(findings) > 0 {
		t.Fatal(findings)
	}
}

// restored requires that checkpoints and restores change no verdict.
func restored(w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
	day := w.Run()
	plain := watch{expires: w.Seed%2 == 0}
	want, err := plain.follow(day)
	if err != nil {
		return failed(err), nil
	}
	plain.restores = 60 / float64(len(day.Posts))
	got, err := plain.follow(day)
	if err != nil {
		return failed(err), nil
	}
	for i := range max(len(want), len(got)) {
		if i >= min(len(want), len(got)) || !reflect.DeepEqual(want[i], got[i]) {
			return []oracle.Finding{{Kind: "restore matters", Detail: "from " + oracle.Describe(slices.Concat(want, got[min(len(want), len(got)):])[i].Verdict)}}, got
		}
	}
	return nil, nil
}

func TestRestoreChangesNoVerdictInAnyWeather(t *testing.T) { inAllWeathers(t, restored, "foul") }

// alike requires that a variant passes the audit, and that on good clocks it reports the same
// pairs' violations, of those that lie between two true times.
func alike(variant func(oracle.Weather) (watch, oracle.Weather), fair bool) outlook {
	return func(w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		how, varied := variant(w)
		findings, got := how.audited(varied)
		if len(findings) > 0 || !fair {
			return findings, got
		}
		day := w.Run()
		want, err := watch{}.follow(day)
		if err != nil {
			return failed(err), nil
		}
		list := func(published []oracle.Published) []string {
			var verdicts []verdict.Verdict
			for _, v := range published {
				if !slices.ContainsFunc(v.Intervals, func(i verdict.Interval) bool {
					return i.Start < how.begins+int64(time.Second) || i.Start > oracle.Origin+int64(9*time.Second) || day.Excused(i.Start)
				}) {
					verdicts = append(verdicts, v.Verdict)
				}
			}
			return slices.Compact(pairViolations(verdicts))
		}
		if want, got := list(want), list(got); !slices.Equal(want, got) {
			findings = append(findings, oracle.Finding{Kind: "violations differ", Detail: fmt.Sprintf("lost %q; gained %q", without(want, got), without(got, want))})
		}
		return findings, got
	}
}

func TestTheNodesTimeChangesNoViolationOfMeasuredClocks(t *testing.T) {
	inAllWeathers(t, alike(func(w oracle.Weather) (watch, oracle.Weather) {
		w.Shift = int64([]time.Duration{-time.Hour, -50 * time.Millisecond, 50 * time.Millisecond, time.Hour}[w.Seed%4])
		return watch{}, w
	}, true), "fair-measured")
}

func TestShardsChangeNoViolation(t *testing.T) {
	divided := func(w oracle.Weather) (watch, oracle.Weather) { return watch{shards: 3}, w }
	inAllWeathers(t, alike(divided, true), "fair")
	inAllWeathers(t, alike(divided, false), "clocks")
}

func TestARuleThatIsAddedAfterExpiryJudgesAlike(t *testing.T) {
	added := func(w oracle.Weather) (watch, oracle.Weather) {
		return watch{expires: true, begins: oracle.Origin + int64(2+w.Seed%5)*int64(time.Second)}, w
	}
	inAllWeathers(t, alike(added, true), "fair")
	inAllWeathers(t, alike(added, false), "clocks")
}

func TestARuleThatJudgesOnInAHoldChangesNoViolation(t *testing.T) {
	held := func(w oracle.Weather) (watch, oracle.Weather) {
		w.Mishaps = append(slices.Clone(w.Mishaps), oracle.Mishap{Kind: oracle.Amend, At: int64(1+w.Seed%5) * int64(time.Second)})
		return watch{alters: []string{"same", "busy"}[w.Seed%2], expires: w.Seed%3 == 0, restores: 0.005}, w
	}
	inAllWeathers(t, alike(held, true), "fair")
	inAllWeathers(t, alike(held, false), "foul")
}

func TestDriftingNodesLeaveNoDoubtOnAPathThatHasSlowed(t *testing.T) {
	for _, seed := range []uint64{1003, 50024, 51779} {
		if findings, _ := (watch{}).audited(oracle.Forecast(seed, climates["nodes-measured"])); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
}

func TestASenderThatClosesOnASlowedPathHidesNothingOfItsNextRun(t *testing.T) {
	if findings, _ := (watch{}).audited(oracle.Forecast(60055, climates["fair"])); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}
