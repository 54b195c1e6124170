// Package audit reads a cluster's saved events back, finds the violations of "neighbours
// hold the same state" by the four tests, and compares them with the cluster's verdicts.
// It needs no true clock, and shares only the parsers with the monitor.
package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// relayHops is how far from the audited pairs towers are read as relays.
const relayHops = 3

// Result is what an audit found.
type Result struct {
	// Counts says how often each finding was made.
	Counts map[string]int `json:"counts"`
	// WidthMicros gives the 50th, 90th and 99th percentile of each event's widest clock bound.
	WidthMicros [3]int64 `json:"width_us"`
}

// Faults counts the verdicts that were wrong or missing.
func (r *Result) Faults() (n int) {
	for finding, count := range r.Counts {
		if strings.HasPrefix(finding, "WRONG") || strings.HasPrefix(finding, "MISSED") {
			n += count
		}
	}
	return n
}

// Run audits one of so many equal parts of the topology, counted from 1. The towers must
// have run once, with no restart, and none of their verdicts may have been folded.
func Run(ctx context.Context, c *client.Client, part, parts int) (*Result, error) {
	if part < 1 || part > parts {
		return nil, errors.New("the part must be from 1 to the number of parts")
	}
	set, err := readRules(ctx, c)
	if err != nil {
		return nil, err
	}
	edges := set.Edges
	chosen := edges[(part-1)*len(edges)/parts : part*len(edges)/parts]
	near, towers := within(edges, chosen, 0), map[string]*tower{}
	for process := range within(edges, chosen, relayHops) {
		towers[process] = &tower{}
	}
	var work errgroup.Group
	work.SetLimit(runtime.NumCPU())
	var published map[[2]string]verdicts
	work.Go(func() (err error) {
		published, err = readVerdicts(ctx, c, chosen)
		return err
	})
	for process := range towers {
		work.Go(func() error { return read(ctx, c, process, towers) })
	}
	if err := work.Wait(); err != nil {
		return nil, err
	}
	for _, process := range slices.Sorted(maps.Keys(near)) {
		if len(towers[process].points) == 0 {
			return nil, fmt.Errorf("%s has saved no events, so there is no whole run to audit", process)
		}
	}
	found := make([]map[string]int, len(chosen))
	for i, edge := range chosen {
		edge = sorted(edge)
		work.Go(func() error {
			found[i] = compare(towers[edge[0]], towers[edge[1]], published[edge], int64(set.Epsilon))
			return nil
		})
	}
	err = work.Wait()
	result := &Result{Counts: map[string]int{"pairs of towers": len(found)}}
	for _, counts := range found {
		for finding, n := range counts {
			result.Counts[finding] += n
		}
	}
	result.measureWidths(towers, near)
	return result, err
}

func readRules(ctx context.Context, c *client.Client) (*rules.Set, error) {
	inForce, err := c.Rules(ctx)
	if err != nil {
		return nil, err
	}
	set, err := rules.ParseSaved([]byte(inForce.Source))
	if err != nil {
		return nil, err
	}
	if len(set.Rules) != 1 || set.Rules[0].Over != rules.Neighbours || set.Rules[0].When != "a.channel == b.channel" {
		return nil, errors.New("an audit needs the benchmark's one rule: a.channel == b.channel, over neighbours")
	}
	return set, nil
}

func (r *Result) measureWidths(towers map[string]*tower, near map[string]bool) {
	widths := hdrhistogram.New(1, time.Hour.Microseconds(), 3)
	for process := range near {
		for _, p := range towers[process].points {
			var widest int64
			for _, b := range p.measured.Proper() {
				widest = max(widest, b.Width())
			}
			if len(p.measured.Proper()) == 0 || widths.RecordValue(widest/1000) != nil {
				r.Counts["events without bounds"]++
			}
		}
	}
	r.Counts["events with bounds"] = int(widths.TotalCount())
	r.WidthMicros = [3]int64{widths.ValueAtPercentile(50), widths.ValueAtPercentile(90), widths.ValueAtPercentile(99)}
}

func sorted(edge [2]string) [2]string { return [2]string{min(edge[0], edge[1]), max(edge[0], edge[1])} }

func within(edges, chosen [][2]string, hops int) map[string]bool {
	near := map[string]bool{}
	for _, e := range chosen {
		near[e[0]], near[e[1]] = true, true
	}
	for range hops {
		before := maps.Clone(near)
		for _, e := range edges {
			if before[e[0]] || before[e[1]] {
				near[e[0]], near[e[1]] = true, true
			}
		}
	}
	return near
}
