package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/testbed/bench"
)

func init() {
	register("bench", "Measure a cluster under load, and check every verdict against the true clock.", &benchCommand{})
}

// exitBenchFailed is the status of a run whose figures do not count.
const exitBenchFailed = 1

type benchCommand struct {
	bench.Options
	JSON       bool   `help:"Print the result as one line of JSON."`
	Keys       string `group:"Separate machines" name:"credentials" placeholder:"DIR" help:"The admin folder from 'skewmon secure', for --cluster."`
	WriteRules string `group:"Separate machines" placeholder:"DIR" help:"Only write the rules that the profile needs into this folder."`
	Merge      bool   `group:"Separate machines" help:"Only join the machines' JSON results, read from standard input."`
}

func (c *benchCommand) Run(ctx context.Context) error {
	if c.WriteRules != "" {
		path, err := bench.WriteRules(c.Options, c.WriteRules)
		if err == nil {
			fmt.Println(path)
		}
		return err
	}
	result, err := c.result(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		showBench(result)
	}
	if err == nil && len(result.Failures) > 0 {
		return exitStatus(exitBenchFailed)
	}
	return err
}

func (c *benchCommand) result(ctx context.Context) (result *bench.Result, err error) {
	if c.Merge {
		return mergeBench(os.Stdin)
	}
	if c.Credentials, err = secure.LoadClient(c.Keys); err != nil {
		return nil, err
	}
	c.Log = os.Stderr
	hugepage.Prefer(hugeHeap)
	return bench.Run(ctx, c.Options)
}

func mergeBench(input io.Reader) (*bench.Result, error) {
	var results []*bench.Result
	for decoder := json.NewDecoder(input); ; {
		result := new(bench.Result)
		switch err := decoder.Decode(result); {
		case errors.Is(err, io.EOF):
			return bench.Merge(results)
		case err != nil:
			return nil, fmt.Errorf("result %d: %w", len(results)+1, err)
		}
		results = append(results, result)
	}
}

func showBench(r *bench.Result) {
	row := func(name, format string, args ...any) {
		fmt.Printf("%-10s%s\n", name, printable(fmt.Sprintf(format, args...)))
	}
	row("run", "%s, seed %d: %d towers, %d nodes, %d shards, %.1f s", r.Profile, r.Seed, r.Towers, r.Nodes, r.Shards, r.Seconds)
	row("load", "%.0f intervals/s with %.0f stamps/s; %d refused", r.IntervalsPerSecond, r.StampsPerSecond, r.Refused)
	if r.Max > 0 {
		row("delay", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, worst %.1f ms", r.P50, r.P99, r.P999, r.Max)
		row("generator", "late by %.2f ms at p99 and %.1f ms at worst, on %.1f cores", r.LagP99, r.LagMax, r.LoadCores)
	}
	if r.P99LessLag > 0 {
		row("", "without that lateness, the delay's p99 is %.1f ms", r.P99LessLag)
	}
	row("answers", "%d true violations, %d missed; %d wrong, %d unchecked", r.Violations, r.Missed, r.Wrong, r.Unchecked)
	row("alarms", "%d: %.1f%% real, %.1f%% proven, %.1f%% possible; %.4f%% of the time uncertain",
		r.Alarms, 100*r.RealShare, 100*r.ProvenShare, 100*r.PossibleShare, 100*r.UncertainShare)
	if r.Likely > 0 {
		row("likely", "%d: %.1f%% real, and %.1f%% of the true violations; overlaps out by %d µs at the median, %d µs at p99",
			r.Likely, 100*r.LikelyRealShare, 100*r.LikelyFoundShare, r.OverlapErrorP50, r.OverlapErrorP99)
	}
	if r.NetworkLateP99 > 0 {
		row("network", "simulated, and late by %.2f ms at p99", r.NetworkLateP99)
	}
	if r.BoundP50 > 0 {
		row("bounds", "%d µs wide at the median, %d µs at p99", r.BoundP50, r.BoundP99)
	}
	row("cost", "%.0f MB at most, cores busy %v, %.1f B an interval on disk", r.PeakRSS, r.NodeCores, r.DiskBytes)
	for _, s := range r.Stages {
		row("stage", "%s: mean %.2f ms, p99 under %g ms", s.Name, s.Mean, s.P99Under)
	}
	for _, p := range r.Phases {
		row("phase", "%s: p99 %.1f ms, worst %.1f ms, %.0f MB", p.Name, p.P99, p.Max, p.RSS)
		if r.AllowedLate > 0 {
			row("", "at most %.1f s late after the fault's end, and current after %.1f s", p.Late, p.Current)
		}
	}
	if r.PairsCaughtUp+r.WideCaughtUp > 0 {
		row("catch-up", "pairs in %.2f s, the rule over all towers in %.2f s", r.PairsCaughtUp, r.WideCaughtUp)
	}
	if r.CoresShared {
		row("note", "the nodes and the load shared %d cores", r.MachineCores)
	}
	if r.Hosts > 1 {
		row("note", "%d machines share no true clock, so missed and real cover only the %d alarms within a machine", r.Hosts, r.Judged)
	}
	for _, fault := range r.Faults {
		row("fault", "%s", fault)
	}
	for _, failure := range r.Failures {
		row("FAILED", "%s", failure)
	}
}
