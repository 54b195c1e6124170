package oracle_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

var (
	days  = flag.Uint64("days", 4, "weathers to try for each property and climate")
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

// outlook returns what is wrong in some weather, and the verdicts that show it.
type outlook func(t *testing.T, w oracle.Weather) ([]oracle.Finding, []oracle.Published)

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
			for seed := coretest.FirstSeed(); seed < coretest.FirstSeed()+count; seed++ {
				w := oracle.Forecast(seed, climates[name])
				if findings, _ := holds(t, w); len(findings) > 0 {
					t.Errorf("replay with: go test ./internal/testbed/oracle -run '%s$' -seed %d -days 1 -diary\n%s", t.Name(), seed, shrunk(t, w, holds, findings[0].Kind))
				}
			}
		})
	}
}

func shrunk(t *testing.T, w oracle.Weather, holds outlook, kind string) string {
	sameKind := func(f oracle.Finding) bool { return f.Kind == kind }
	w = w.Shrink(func(w oracle.Weather) bool {
		findings, _ := holds(t, w)
		return slices.ContainsFunc(findings, sameKind)
	})
	findings, published := holds(t, w)
	finding := findings[slices.IndexFunc(findings, sameKind)]
	var b strings.Builder
	if fmt.Fprintf(&b, "%v\n%v", finding, w); !*diary {
		return b.String()
	}
	fmt.Fprint(&b, w.Run().Execution)
	for _, v := range published {
		if coretest.Concerns(finding, v.Verdict) {
			fmt.Fprintln(&b, "=>", oracle.Describe(v.Verdict), "at", time.Duration(v.At-oracle.Origin))
		}
	}
	return b.String()
}

func (w watch) audited(t *testing.T, weather oracle.Weather) ([]oracle.Finding, []oracle.Published) {
	day := weather.Run()
	published := w.follow(t, day)
	switch {
	case w.lasting != nil:
		return w.lasting.AuditDay(day, published, w.begins+2*tick), published
	case w.count != nil:
		return w.count.AuditDay(day, published, w.begins+2*tick), published
	}
	return day.Audit(published, w.begins+2*tick), published
}

func TestNoWeatherBringsAWrongCount(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		w.Bystanders = 0
		return watch{count: oracle.DrawCount(w.Seed, len(w.Manners)), expires: w.Seed%3 == 0, restores: 0.01}.audited(t, w)
	}, "fair", "nodes", "clocks", "measured", "cued", "foul")
}

func TestNoWeatherBringsAWrongStretch(t *testing.T) {
	inAllWeathers(t, func(t *testing.T, w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		how := watch{expires: w.Seed%2 == 0, restores: 0.002}
		how.lasting = &oracle.Lasting{For: []int64{0, 20, 50, 120, 400}[w.Seed%5] * int64(time.Millisecond)}
		if w.Seed%4 == 1 {
			w.Bystanders, how.count = 0, oracle.DrawCount(w.Seed, len(w.Manners))
			how.lasting.Count = how.count
		}
		return how.audited(t, w)
	}, "fair", "measured", "foul")
}

// The first member's own stretch waits for 5 s, and the whole group's are queued behind it.
func TestExpiryClearsNoStretchThatIsQueuedBehindAChangeOfMembers(t *testing.T) {
	t.Parallel()
	how := watch{expires: true, lasting: &oracle.Lasting{For: int64(20 * time.Millisecond)}}
	if findings, _ := how.audited(t, oracle.Forecast(36, climates["fair"])); len(findings) > 0 {
		t.Error(findings)
	}
}

func TestNoWeatherBringsAWrongVerdict(t *testing.T) {
	inAllWeathers(t, watch{}.audited, "fair", "nodes", "nodes-measured", "clocks", "measured", "foul")
}

func TestASetbackDoesNotStopAMeasuredAndAPlainSendersPair(t *testing.T) {
	w := oracle.Weather{Manners: []oracle.Manner{{Measured: true, Warm: true}, {}}}
	for node := range 2 {
		w.Mishaps = append(w.Mishaps, oracle.Mishap{Kind: oracle.NodeStep, Who: node, At: int64(time.Second), Size: -int64(time.Hour)})
	}
	if findings, _ := (watch{}).audited(t, w); len(findings) > 0 {
		t.Fatal(findings)
	}
}

// restored requires that checkpoints and restores change no verdict.
func restored(t *testing.T, w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
	day := w.Run()
	plain := watch{expires: w.Seed%2 == 0}
	want := plain.follow(t, day)
	plain.restores = 60 / float64(len(day.Posts))
	got := plain.follow(t, day)
	for i := range max(len(want), len(got)) {
		if i >= min(len(want), len(got)) || want[i].At != got[i].At || coretest.Spell(want[i].Verdict) != coretest.Spell(got[i].Verdict) {
			return []oracle.Finding{{Kind: "restore matters", Detail: "from " + oracle.Describe(slices.Concat(want, got[min(len(want), len(got)):])[i].Verdict)}}, got
		}
	}
	return nil, nil
}

func TestRestoreChangesNoVerdictInAnyWeather(t *testing.T) { inAllWeathers(t, restored, "foul") }

// alike requires that a variant passes the audit, and that on good clocks it reports the same
// pairs' violations, of those that lie between two true times.
func alike(variant func(oracle.Weather) (watch, oracle.Weather), fair bool) outlook {
	return func(t *testing.T, w oracle.Weather) ([]oracle.Finding, []oracle.Published) {
		how, varied := variant(w)
		// On a slow path, which violations are only doubted depends on the cluster's time.
		fair := fair && (varied.Shift == 0 || !slices.ContainsFunc(w.Mishaps, func(m oracle.Mishap) bool { return m.Kind == oracle.PathUp || m.Kind == oracle.PathDown }))
		findings, got := how.audited(t, varied)
		if len(findings) > 0 || !fair {
			return findings, got
		}
		day := w.Run()
		want := watch{}.follow(t, day)
		list := func(published []oracle.Published) []string {
			var verdicts []verdict.Verdict
			for _, v := range published {
				if !slices.ContainsFunc(v.Intervals, func(i verdict.Interval) bool {
					return i.Start < how.begins+int64(time.Second) || i.Start > oracle.Origin+int64(9*time.Second) || day.Excused(i.Start)
				}) {
					verdicts = append(verdicts, v.Verdict)
				}
			}
			return slices.Compact(coretest.PairViolations(verdicts))
		}
		if want, got := list(want), list(got); !slices.Equal(want, got) {
			findings = append(findings, oracle.Finding{Kind: "violations differ", Detail: fmt.Sprintf("lost %q; gained %q", coretest.Without(want, got), coretest.Without(got, want))})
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

func TestARuleThatIsAddedAfterExpiryJudgesAlike(t *testing.T) {
	added := func(w oracle.Weather) (watch, oracle.Weather) {
		return watch{expires: true, begins: oracle.Origin + int64(2+w.Seed%5)*int64(time.Second)}, w
	}
	inAllWeathers(t, alike(added, true), "fair")
	inAllWeathers(t, alike(added, false), "clocks")
}

func TestDriftingNodesLeaveNoDoubtOnAPathThatHasSlowed(t *testing.T) {
	for _, seed := range []uint64{1003, 50024, 51779} {
		if findings, _ := (watch{}).audited(t, oracle.Forecast(seed, climates["nodes-measured"])); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
}

func TestASenderThatClosesOnASlowedPathHidesNothingOfItsNextRun(t *testing.T) {
	if findings, _ := (watch{}).audited(t, oracle.Forecast(60055, climates["fair"])); len(findings) > 0 {
		t.Fatal(findings[0])
	}
}

// The first two restart on a slow clock that nothing measures. In the third, a sum's stretch goes on while two members restart.
func TestTheAuditAsksNothingOfARestartThatNothingShows(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{125, 191} {
		if findings, _ := (watch{}).audited(t, oracle.Forecast(seed, climates["clocks"])); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings[0])
		}
	}
	w, count := oracle.Forecast(137, climates["fair"]), oracle.DrawCount(137, 3)
	w.Bystanders = 0
	if findings, _ := (watch{count: count, lasting: &oracle.Lasting{For: int64(50 * time.Millisecond), Count: count}}).audited(t, w); len(findings) > 0 {
		t.Error(findings[0])
	}
}
