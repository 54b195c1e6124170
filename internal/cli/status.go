package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() { register("status", "Show a cluster's health, and what holds now.", &statusCommand{}) }

type statusCommand struct {
	clusterFlags
	Limit uint `default:"10" help:"The most entries to show in each list."`
	JSON  bool `help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	limit := int(c.Limit)
	if !c.JSON {
		limit++ // One more shows whether a list that has no count goes on.
	}
	status, err := cluster.Status(ctx, limit)
	if err != nil {
		return c.advise(err)
	}
	if c.JSON {
		err = printJSON(status)
	} else {
		out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		describeCluster(out, &status)
		describeFindings(out, &status, int(c.Limit))
		err = out.Flush()
	}
	if err == nil && !status.Ready {
		return exitStatus(1)
	}
	return err
}

func describeCluster(out io.Writer, s *api.Status) {
	if s.Ready {
		fmt.Fprintf(out, "Ready, says %s.\n", printable(s.Node))
	} else {
		fmt.Fprintf(out, "NOT READY, says %s: %s\n", printable(s.Node), printable(s.Reason))
	}
	if s.TimeAhead != 0 {
		fmt.Fprintf(out, "CLOCKS DIFFER: %s.\n", api.DescribeTimeAhead(time.Duration(s.TimeAhead)))
	}
	if len(s.Stale) > 0 {
		fmt.Fprintf(out, "OLD FIGURES: no replica is up to date for %d of %s.\n", len(s.Stale), counted(s.Shards, "shard"))
	}
	fmt.Fprintf(out, "%s, %s, %s saved. Rules version %d, epsilon %v.\n",
		counted(s.Counts.Processes, "process"), counted(s.Counts.Predicates, "predicate"), counted(s.Counts.Events, "event"), s.Rules.Version, s.Epsilon)
	fmt.Fprintf(out, "History reaches back %v.\n", time.Duration(s.Kept).Round(time.Second))
	if next := s.PendingRules; next != nil {
		fmt.Fprintf(out, "Version %d of the rules applies from %v.\n", next.Version, next.From)
	}
	fmt.Fprint(out, "\nNodes:\n")
	for _, n := range s.Nodes {
		notes := []string{"up"}
		if !n.Up {
			notes[0] = "DOWN"
		}
		if n.Leads > 0 {
			notes = append(notes, fmt.Sprintf("leads %d of %s", n.Leads, counted(s.Shards, "shard")))
		}
		if n.Version != "" {
			notes = append(notes, "version "+printable(n.Version))
		}
		if n.AsideBytes > 0 {
			notes = append(notes, fmt.Sprintf("%.1f MiB set aside in shard-*.aside-*", float64(n.AsideBytes)/(1<<20)))
		}
		for _, note := range []string{n.Detail, n.AlertsFailing} {
			if note != "" {
				notes = append(notes, printable(note))
			}
		}
		fmt.Fprintf(out, "  %s\t%s\n", printable(n.Address), strings.Join(notes, ", "))
	}
}

func describeFindings(out io.Writer, s *api.Status, limit int) {
	n := s.Counts
	likely := ""
	if n.Likely > 0 {
		likely = fmt.Sprintf(", of which %d likely", n.Likely)
	}
	fmt.Fprintf(out, "\nViolated now: %d (%d proven, %d possible%s)\n", n.Violated, n.Proven, n.Violated-n.Proven, likely)
	describePredicates(out, s.Violated, n.Violated, limit)
	if n.LastViolated > 0 {
		fmt.Fprintf(out, "Violated when last known, and a process is silent since: %d\n", n.LastViolated)
		describePredicates(out, s.LastViolated, n.LastViolated, limit)
	}
	fmt.Fprintf(out, "Uncertain now: %d\n", n.Uncertain)
	describePredicates(out, s.Uncertain, n.Uncertain, limit)
	fmt.Fprintf(out, "Waiting: %s\n", counted(n.Waiting, "predicate"))
	for _, wait := range s.Waiting[:min(len(s.Waiting), limit)] {
		fmt.Fprintf(out, "  %s\t%s\n", printable(wait.Process), describeWait(wait))
	}
	if len(s.Waiting) > limit {
		fmt.Fprintln(out, "  and more; see --limit")
	}
	if len(s.Slow) > 0 {
		fmt.Fprintf(out, "Late, because judging them lags: %s\n", printable(strings.Join(s.Slow, ", ")))
	}
	for _, name := range s.Contested[:min(len(s.Contested), limit)] {
		fmt.Fprintf(out, "TWO LIVE PROCESSES are named %s. Nothing about it is clear until one stops.\n", printable(name))
	}
	describeDoubtedClocks(out, s.Doubted, limit)
	describeSlowClocks(out, s.SlowClocks, limit)
	if len(s.Skew) == 0 {
		fmt.Fprintln(out, "\nNo clock is measured, so verdicts rest on the declared epsilon.")
		return
	}
	fmt.Fprintln(out, "\nClock offsets, furthest first:")
	for _, skew := range s.Skew[:min(len(s.Skew), limit)] {
		fault := ""
		if skew.Exceeded {
			fault = "  OUT OF BOUNDS"
		}
		fmt.Fprintf(out, "  %s\t%v to %v%s\n", printable(skew.Process),
			time.Duration(skew.Lo).Round(time.Microsecond), time.Duration(skew.Hi).Round(time.Microsecond), fault)
	}
}

func describeDoubtedClocks(out io.Writer, clocks []api.DoubtedClock, limit int) {
	if len(clocks) > 0 {
		fmt.Fprintln(out, "\nClocks in doubt. Their predicates are not clear by epsilon:")
	}
	for _, clock := range clocks[:min(len(clocks), limit)] {
		effect := "clear only by bounds"
		if clock.Uncertain {
			effect = "uncertain"
		}
		fmt.Fprintf(out, "  %s\t%s\t%s\n", printable(clock.Process), effect, clock.Cure())
	}
	if len(clocks) > limit {
		fmt.Fprintln(out, "  and more; see --limit")
	}
}

func describeSlowClocks(out io.Writer, clocks []api.SlowClock, limit int) {
	if len(clocks) > 0 {
		fmt.Fprintln(out, "\nUnmeasured clocks whose events always arrive late. Their violations may be missed, or only possible:")
	}
	for _, clock := range clocks[:min(len(clocks), limit)] {
		fmt.Fprintf(out, "  %s\tmay be slow by %v\n", printable(clock.Process), time.Duration(clock.By).Round(100*time.Microsecond))
	}
	if len(clocks) > limit {
		fmt.Fprintln(out, "  and more; see --limit")
	}
}

func describePredicates(out io.Writer, listed []api.PredicateStatus, total, limit int) {
	listed = listed[:min(len(listed), limit)]
	for _, p := range listed {
		subjects := describeSubjects(&verdict.Verdict{Predicate: &verdict.Predicate{Processes: p.Processes}})
		since := ""
		if p.Since != 0 {
			since = "\tsince " + p.Since.String()
		}
		if p.KnownUntil != 0 {
			since += ", last known at " + p.KnownUntil.String()
		}
		fmt.Fprintf(out, "  %s\t%s\t%s%s\n", cmp.Or(p.Reason, p.Grade().String()), printable(p.Rule), subjects, since)
	}
	if more := total - len(listed); more > 0 {
		fmt.Fprintf(out, "  and %d more; see --limit\n", more)
	}
}
