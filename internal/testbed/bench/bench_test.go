package bench

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func TestMain(m *testing.M) {
	testload.CoresEach(4, 1)
	localtest.Main(m)
}

// small is a load that any machine holds. Its many cores keep the test unpinned.
func small(t *testing.T, profile string) Options {
	t.Helper()
	return Options{
		Profile: profile, Rule: "channel", Seed: 7, Duration: time.Second, Towers: 12, Rate: 300, Channels: 16, Events: 5000,
		Subscribers: 3, Nodes: 3, Cores: 1024, Shards: 1, Binary: localtest.Binary(t), Data: t.TempDir(), Log: t.Output(),
	}
}

func wantRight(t *testing.T, r *Result, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if r.Missed+r.Wrong+r.Refused > 0 || r.Alarms == 0 || r.IntervalsPerSecond == 0 {
		t.Errorf("%.0f intervals/s gave %+v, %d refused, and these faults: %q", r.IntervalsPerSecond, r.Counts, r.Refused, r.Faults)
	}
}

func TestProfilesGiveRightAnswers(t *testing.T) {
	for _, profile := range []string{"tidewell", "paused", "failover", "http"} {
		t.Run(profile, func(t *testing.T) {
			t.Parallel()
			r, err := Run(t.Context(), small(t, profile))
			wantRight(t, r, err)
		})
	}
}

func TestChurnGivesRightAnswers(t *testing.T) {
	t.Parallel()
	o := small(t, "churn")
	o.Towers, o.Channels, o.Rate, o.Shards = 60, 100, 60, 2
	r, err := Run(t.Context(), o)
	wantRight(t, r, err)
}

func TestEveryRuleFormMeansWhatTheRefereeThinks(t *testing.T) {
	for name := range ruleForms {
		t.Run(name, func(t *testing.T) {
			o := small(t, "check")
			o.Rule = name
			r, err := Run(t.Context(), o)
			wantRight(t, r, err)
		})
	}
}

func TestADelayWidensTheBounds(t *testing.T) {
	t.Parallel()
	o := small(t, "uneven")
	o.Delay, o.Shards = time.Millisecond, 3
	r, err := Run(t.Context(), o)
	if wantRight(t, r, err); r.BoundP50 < 2*o.Delay.Microseconds() || r.Applied == 0 {
		t.Errorf("bounds were %d µs wide, and %.0f events a second were applied", r.BoundP50, r.Applied)
	}
}

func TestTheNetworkWidensTheBoundsAndSlowsTheCommit(t *testing.T) {
	t.Parallel()
	o := small(t, "tidewell")
	o.Network = true
	r, err := Run(t.Context(), o)
	wantRight(t, r, err)
	// A verdict takes a trip to a node, one round between nodes, and a trip back.
	if r.BoundP50 < 1200 || r.P50 < 2 {
		t.Errorf("bounds were %d µs wide, and the median delay %v ms", r.BoundP50, r.P50)
	}
}

func TestRecoveryTimesEveryFault(t *testing.T) {
	t.Parallel()
	o := small(t, "recovery-uneven")
	o.Towers, o.Rate, o.Outage, o.Faults = 24, 200, 1500*time.Millisecond, []string{"down", "relay", "hub", "clock", "surge"}
	r, err := Run(t.Context(), o)
	if wantRight(t, r, err); len(r.Phases) != len(o.Faults) {
		t.Fatalf("the phases are %+v", r.Phases)
	}
	if down := r.Phases[0]; down.Max < 1000 || down.Late <= 0 {
		t.Errorf("the outage gave %+v; want verdicts that waited for it", down)
	}
	// In any one phase, the latest verdict may be of a tower that was slow to return and had no violation early in the fault.
	if !slices.ContainsFunc(r.Phases, func(p Phase) bool { return p.Late > 0 && p.Late*1000 <= p.Max-1000 }) {
		t.Errorf("the phases are %+v; want lateness timed from a fault's end", r.Phases)
	}
}

func TestHostsShareOneRun(t *testing.T) {
	t.Parallel()
	o := small(t, "tidewell")
	// With every message sent, the few towers at the border may not clash at all in a second.
	o.Talk = new(0.5)
	rules, err := WriteRules(o, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	o.Cluster = localtest.Start(t, local.Config{Rules: rules}).Addresses()
	for range 2 {
		port, err := local.Reserve("")
		if err != nil {
			t.Fatal(err)
		}
		o.Hosts = append(o.Hosts, port.Address)
		port.Release()
	}
	var hosts errgroup.Group
	results := make([]*Result, len(o.Hosts))
	for i := range results {
		hosts.Go(func() (err error) {
			o := o
			o.Host = i
			results[i], err = Run(t.Context(), o)
			return err
		})
	}
	if err := hosts.Wait(); err != nil {
		t.Fatal(err)
	}
	sum, err := Merge(results)
	if wantRight(t, sum, err); sum.Judged == 0 || sum.Judged >= sum.Alarms {
		t.Errorf("%d of %d alarms were judged in full; some, and only some, should be", sum.Judged, sum.Alarms)
	}
}

func TestTheResultHasItsFixedFields(t *testing.T) {
	line, err := json.Marshal(new(Result))
	for name := range strings.FieldsSeq("intervals_per_second p50_ms p99_ms max_ms missed wrong refused real_share proven_share uncertain_share peak_rss_mb likely_real_share likely_found_share") {
		if !strings.Contains(string(line), `"`+name+`":0`) {
			t.Errorf("%s is not in %s (%v)", name, line, err)
		}
	}
}

func TestARunDoesNotCountIfTheLoadWasNotOffered(t *testing.T) {
	r := &Result{Offered: 1e6, IntervalsPerSecond: 0.9e6, Seconds: 10, LagP99: 900}
	if r.conclude(); r.held() || !strings.Contains(strings.Join(r.Failures, ""), "fell behind") {
		t.Errorf("the failures are %q", r.Failures)
	}
}

func TestARunDoesNotCountIfTheTowersWereLate(t *testing.T) {
	for lag, counts := range map[float64]bool{3: true, 11: false} {
		r := &Result{Offered: 1e6, IntervalsPerSecond: 1e6, Seconds: 10, LagP99: lag}
		r.conclude()
		if r.held() != counts {
			t.Errorf("%v ms late, the failures are %q", lag, r.Failures)
		}
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*Options){
		"must be positive":         func(o *Options) { o.Duration = 0 },
		"at least two towers":      func(o *Options) { o.Towers = 1 },
		"same --seed":              func(o *Options) { o.Hosts = []string{"a:1", "b:1"} },
		"starts its own processes": func(o *Options) { o.Profile, o.Cluster = "failover", []string{"a:1"} },
		"must not be negative":     func(o *Options) { o.Rate = -1 },
		"there is no profile":      func(o *Options) { o.Profile = "other" },
	} {
		o := small(t, "tidewell")
		spoil(&o)
		if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}
