package bench

import (
	"errors"
	"fmt"
	"math"
	"runtime"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	mostUncertain = 0.001
	// leastMade is the share of the load that late towers must still make.
	leastMade = 0.98
	// Past these lags at p99, in milliseconds, the load or the network is not the one described.
	mostLag, mostNetworkLag = 10, 2
)

// Result is what one run measured. Delays run from the scheduled moment at which
// a true violation began to its verdict at the subscriber to all towers.
type Result struct {
	Profile            string  `json:"profile"`
	IntervalsPerSecond float64 `json:"intervals_per_second"`
	P50                float64 `json:"p50_ms"`
	P99                float64 `json:"p99_ms"`
	P999               float64 `json:"p999_ms"`
	Max                float64 `json:"max_ms"`
	// P99LessLag runs from the violation's true start, so it leaves out how late the towers made their changes.
	P99LessLag float64 `json:"p99_less_lag_ms,omitempty"`
	// NarrowP99 is at the subscribers to a few towers.
	NarrowP99 float64 `json:"narrow_p99_ms"`
	referee.Counts
	Refused int64 `json:"refused"`
	// Unsaved says that some machine's events were never saved.
	Unsaved bool `json:"unsaved,omitempty"`
	// The shares of alarms that truly happened, were proven and were only possible,
	// and the share of the predicates' time that was uncertain.
	RealShare      float64 `json:"real_share"`
	ProvenShare    float64 `json:"proven_share"`
	PossibleShare  float64 `json:"possible_share"`
	UncertainShare float64 `json:"uncertain_share"`
	// LikelyRealShare is the share of likely alarms that truly happened, and
	// LikelyFoundShare that of the true violations that were marked likely.
	LikelyRealShare  float64 `json:"likely_real_share"`
	LikelyFoundShare float64 `json:"likely_found_share"`
	// OverlapErrorP50 and OverlapErrorP99 are how far the verdicts' estimates of
	// the overlap were from the truth.
	OverlapErrorP50 int64 `json:"overlap_error_p50_us"`
	OverlapErrorP99 int64 `json:"overlap_error_p99_us"`
	// UncertainSeconds sums that time by reason, over Predicates.
	UncertainSeconds map[string]float64 `json:"uncertain_seconds,omitempty"`
	Predicates       int                `json:"predicates"`

	// PeakRSS is the most that any node held, and NodeCores what each kept busy.
	PeakRSS   float64   `json:"peak_rss_mb"`
	NodeCores []float64 `json:"node_cpu_cores"`
	// Applied is the events a second that the shards saved, with the copies that they
	// took from one another. A shard counts once, whatever its replicas.
	Applied float64 `json:"applied_per_second"`
	// FlushIntervals are those that the nodes asked for as the measured time began and ended.
	FlushIntervals []float64 `json:"flush_intervals_ms,omitempty"`
	// DiskBytes is the growth of one replica for each interval, verdicts included.
	DiskBytes float64 `json:"disk_bytes_per_interval"`
	BoundP50  int64   `json:"bound_width_p50_us"`
	BoundP99  int64   `json:"bound_width_p99_us"`

	Offered         float64 `json:"offered_per_second"`
	StampsPerSecond float64 `json:"stamps_received_per_second"`
	// LagP99 and LagMax are how late the towers made their changes, which is part
	// of every delay. LoadCores is what the benchmark itself kept busy.
	LagP99    float64 `json:"generator_lag_p99_ms"`
	LagMax    float64 `json:"generator_lag_max_ms"`
	LoadCores float64 `json:"generator_cpu_cores"`
	// Network says that traffic was delayed as between machines, and NetworkLateP99
	// how much later than drawn it was passed on.
	Network        bool    `json:"network,omitempty"`
	NetworkLateP99 float64 `json:"network_late_p99_ms,omitempty"`

	Phases []Phase `json:"phases,omitempty"`
	// AllowedLate is the most that a phase's Late may be. It is 0 outside recovery.
	AllowedLate   float64 `json:"allowed_late_s,omitempty"`
	PairsCaughtUp float64 `json:"pairs_caught_up_s,omitempty"`
	WideCaughtUp  float64 `json:"wide_caught_up_s,omitempty"`
	// MemoryByThirds is the peak in each third of a run of churn, which should be flat.
	MemoryByThirds []float64 `json:"rss_by_thirds_mb,omitempty"`
	Stages         []Stage   `json:"stages,omitempty"`
	Trials         []Trial   `json:"trials,omitempty"`

	Seed         uint64  `json:"seed"`
	Seconds      float64 `json:"seconds"`
	Towers       int     `json:"towers"`
	Rule         string  `json:"rule"`
	Nodes        int     `json:"nodes"`
	Shards       int     `json:"shards"`
	CoresPerNode int     `json:"cores_per_node,omitempty"`
	MachineCores int     `json:"machine_cores"`
	CoresShared  bool    `json:"cores_shared"`
	// Hosts is the number of machines with towers. If there are several,
	// Histogram holds the delays, so that Merge can join the machines' results.
	Hosts     int    `json:"hosts"`
	Histogram string `json:"histogram,omitempty"`

	// Failures say why the figures do not count, and Faults describe the first
	// missed and wrong verdicts.
	Failures []string `json:"failures,omitempty"`
	Faults   []string `json:"faults,omitempty"`

	// Spiked says that a clock was stepped on purpose, so some time should be uncertain.
	Spiked bool `json:"spiked,omitempty"`
	// Skewed says that the clocks were spread past epsilon, which accounts only for the skew of pairs whose own clocks parted.
	Skewed bool `json:"skewed,omitempty"`
}

// Phase is one stretch of a run with faults.
type Phase struct {
	Name string  `json:"name"`
	P99  float64 `json:"p99_ms"`
	Max  float64 `json:"max_ms"`
	RSS  float64 `json:"rss_mb"`
	// In recovery, Late is the longest that a verdict took, not counting the time until
	// the fault's end. Current is how long after that end verdicts took over a second.
	Late    float64 `json:"late_s,omitempty"`
	Current float64 `json:"current_s,omitempty"`
}

func (p *plan) newResult(cores *Cores) *Result {
	r := &Result{
		Profile: p.Profile, Seed: p.Seed, Towers: len(p.load.Graph.Names), Rule: p.Rule, Offered: p.offered(),
		MachineCores: runtime.NumCPU(), CoresShared: cores.Shared, Hosts: max(1, len(p.Hosts)), Network: p.Network,
		Spiked: p.Spike, Skewed: p.load.Spread > towers.Epsilon,
	}
	if p.recovers() {
		r.AllowedLate = p.allowedLate().Seconds()
	}
	if cores.Nodes != nil {
		r.CoresPerNode = p.Cores
	}
	return r
}

func (r *Result) takeScore(s *referee.Score, phaseMemory []float64) {
	r.Counts, r.Faults, r.Predicates, r.NarrowP99 = s.Counts, s.Faults, s.Predicates, s.Narrow.Millis(99)
	r.P99LessLag = s.LessLag.Millis(99)
	r.PairsCaughtUp, r.WideCaughtUp = round(s.PairsCaughtUp.Seconds(), 2), round(s.WideCaughtUp.Seconds(), 2)
	r.OverlapErrorP50, r.OverlapErrorP99 = s.OverlapError.ValueAtPercentile(50), s.OverlapError.ValueAtPercentile(99)
	r.UncertainSeconds = map[string]float64{}
	for reason, time := range s.UncertainTime {
		r.UncertainSeconds[reason] = round(time.Seconds(), 4)
	}
	for i, phase := range s.Phases {
		if len(s.Phases) > 1 || r.AllowedLate > 0 {
			r.Phases = append(r.Phases, Phase{
				phase.Name, phase.Delays.Millis(99), phase.Delays.Millis(100), phaseMemory[i],
				round(phase.Late.Seconds(), 2), round(phase.Current.Seconds(), 2),
			})
		}
	}
	delays := s.Delays()
	if r.takeDelays(delays); r.Hosts > 1 {
		encoded, _ := delays.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // It writes to memory.
		r.Histogram = string(encoded)
	}
}

func (r *Result) takeDelays(d referee.Delays) {
	r.P50, r.P99, r.P999, r.Max = d.Millis(50), d.Millis(99), d.Millis(99.9), d.Millis(100)
}

// conclude works out the shares, and whether the run counts.
func (r *Result) conclude() {
	var uncertain, needless float64
	for reason, seconds := range r.UncertainSeconds {
		uncertain += seconds
		if r.Skewed && reason == "skew" {
			seconds = r.NeedlessSkew.Seconds()
		}
		needless += seconds
	}
	r.RealShare = round(share(r.Real, r.Judged), 4)
	r.LikelyRealShare, r.LikelyFoundShare = round(share(r.LikelyReal, r.Likely), 4), round(share(r.LikelyFound, r.Violations), 4)
	r.ProvenShare, r.PossibleShare = round(share(r.Proven, r.Alarms), 4), round(share(r.Alarms-r.Proven, r.Alarms), 4)
	r.UncertainShare = round(share(uncertain, float64(r.Predicates)*r.Seconds), 6)
	r.Failures = nil
	fail := func(when bool, format string, args ...any) {
		if when {
			r.Failures = append(r.Failures, fmt.Sprintf(format, args...))
		}
	}
	fail(r.Wrong > 0, "%d verdicts were wrong", r.Wrong)
	fail(r.Missed > 0, "%d true violations had no verdict in time", r.Missed)
	for _, p := range r.Phases {
		fail(p.Late > r.AllowedLate, "after %s, a verdict came %.1f s late, where %g s is allowed", p.Name, p.Late, r.AllowedLate)
	}
	fail(r.Unsaved, "some events were not saved within %v of the end", referee.Deadline)
	fail(r.Refused > 0, "%d changes were refused", r.Refused)
	needlessShare := round(share(needless, float64(r.Predicates)*r.Seconds), 6)
	fail(needlessShare > mostUncertain && !r.Spiked, "%.2f%% of the time was uncertain", 100*needlessShare)
	fail(r.Folded > 0 && r.Profile != "storm" && r.AllowedLate == 0, "%d verdicts were folded", r.Folded)
	// The count of a Poisson process strays by about its square root.
	expected := r.Offered * r.Seconds
	fail(r.LagP99 > mostLag && r.IntervalsPerSecond*r.Seconds+float64(r.Refused) < leastMade*expected-4*math.Sqrt(expected),
		"the generator fell behind: it made %.0f of %.0f changes a second", r.IntervalsPerSecond, r.Offered)
	fail(r.LagP99 > mostLag && r.AllowedLate == 0, "this machine is too busy to make the load: changes came %.1f ms late at p99", r.LagP99)
	fail(r.NetworkLateP99 > mostNetworkLag, "this machine is too busy to simulate the network: packets left %.1f ms late at p99", r.NetworkLateP99)
}

// Merge joins the results of all the machines of one run.
func Merge(results []*Result) (*Result, error) {
	if len(results) == 0 || len(results) != results[0].Hosts || len(results) == 1 {
		return nil, fmt.Errorf("there are %d results, and not one for each machine of a run with --hosts", len(results))
	}
	first := results[0]
	sum := &Result{
		Profile: first.Profile, Seed: first.Seed, Seconds: first.Seconds, Towers: first.Towers, Rule: first.Rule,
		Nodes: first.Nodes, Shards: first.Shards, Hosts: first.Hosts, Spiked: first.Spiked, Skewed: first.Skewed, UncertainSeconds: map[string]float64{},
	}
	delays := referee.NewDelays()
	for _, r := range results {
		h, err := hdrhistogram.Decode([]byte(r.Histogram))
		if err != nil || r.Seed != sum.Seed {
			return nil, errors.Join(errors.New("the results are not all from one run"), err)
		}
		delays.Merge(h)
		sum.add(r)
	}
	sum.takeDelays(delays)
	sum.conclude()
	return sum, nil
}

// add sums what adds up, and keeps the worst of the rest.
func (r *Result) add(o *Result) {
	r.Add(o.Counts)
	r.Unsaved = r.Unsaved || o.Unsaved
	r.IntervalsPerSecond, r.Offered = r.IntervalsPerSecond+o.IntervalsPerSecond, r.Offered+o.Offered
	r.StampsPerSecond, r.Refused, r.Predicates = r.StampsPerSecond+o.StampsPerSecond, r.Refused+o.Refused, r.Predicates+o.Predicates
	for reason, seconds := range o.UncertainSeconds {
		r.UncertainSeconds[reason] += seconds
	}
	r.NarrowP99, r.PeakRSS, r.PairsCaughtUp = max(r.NarrowP99, o.NarrowP99), max(r.PeakRSS, o.PeakRSS), max(r.PairsCaughtUp, o.PairsCaughtUp)
	r.LagP99, r.LagMax, r.LoadCores = max(r.LagP99, o.LagP99), max(r.LagMax, o.LagMax), max(r.LoadCores, o.LoadCores)
	r.P99LessLag = max(r.P99LessLag, o.P99LessLag)
	r.BoundP50, r.BoundP99 = max(r.BoundP50, o.BoundP50), max(r.BoundP99, o.BoundP99)
	r.OverlapErrorP50, r.OverlapErrorP99 = max(r.OverlapErrorP50, o.OverlapErrorP50), max(r.OverlapErrorP99, o.OverlapErrorP99)
	r.Applied, r.FlushIntervals = r.Applied+o.Applied, append(r.FlushIntervals, o.FlushIntervals...)
	r.NodeCores, r.Stages = append(r.NodeCores, o.NodeCores...), append(r.Stages, o.Stages...)
	if len(r.Faults) == 0 {
		r.Faults = o.Faults
	}
}

func share[T int64 | float64](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

func round(x float64, places int) float64 {
	return math.Round(x*math.Pow10(places)) / math.Pow10(places)
}
