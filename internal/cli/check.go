package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strconv"

	"github.com/alecthomas/kong"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() {
	register("check", "Find the violations in a trace file, with no server, or in a cluster's history. Exits 0 if clear, 1 if violated, 3 if only uncertain.", &checkCommand{})
}

// The statuses of a check that ran to its end, besides 0.
const (
	exitViolated  exitStatus = 1
	exitUncertain exitStatus = 3
)

type checkCommand struct {
	Trace     *os.File `arg:"" optional:"" help:"Events in JSON Lines, or - for standard input. To judge a cluster's events, give --cluster, --from or --to instead."`
	Rules     string   `required:"" placeholder:"FILE" help:"The rules file."`
	JSON      bool     `help:"Print verdicts as JSON Lines, and no summary."`
	Status    []string `placeholder:"STATUS" help:"Show these: violated, uncertain, clear or all. The default is violated,uncertain."`
	Certainty []string `placeholder:"WORD" help:"Show only proven, or only possible, violations."`
	Likely    bool     `help:"Do not show the violations that the estimate of the clocks makes unlikely."`
	Rule      []string `sep:"none" placeholder:"NAME" help:"Show only this rule's verdicts. May be repeated."`
	Process   []string `sep:"none" placeholder:"NAME" help:"Show only verdicts that involve this process. May be repeated."`
	periodFlags
	clusterFlags
}

// Validate is called by kong.
func (c *checkCommand) Validate(parsed *kong.Context) error {
	ofCluster := c.From.set || c.To.set || slices.ContainsFunc(parsed.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == "cluster" })
	if ofCluster == (c.Trace != nil) {
		return errors.New("give either a trace file, or --cluster with any --from and --to")
	}
	return nil
}

func (c *checkCommand) Run(ctx context.Context) error {
	// Loading rules and judging can go long without looking at ctx, and leave nothing to clean up.
	defer context.AfterFunc(ctx, func() {
		fmt.Fprintln(os.Stderr, "skewmon: interrupted")
		os.Exit(exitError)
	})()
	filter, err := api.ParseFilter(url.Values{
		"status": c.Status, "certainty": c.Certainty, "likely": {strconv.FormatBool(c.Likely)}, "rule": c.Rule, "process": c.Process,
	})
	if err != nil {
		return err
	}
	set, err := rules.Load(c.Rules)
	if err != nil {
		return err
	}
	hugepage.Prefer(hugeHeap)
	out := bufio.NewWriterSize(os.Stdout, 1<<16)
	defer out.Flush()
	var possible likelihoods
	found, partial, err := c.judge(context.WithoutCancel(ctx), set, filter.Accepts, func(v *verdict.Verdict) {
		possible.count(v)
		switch {
		case !filter.Accepts(v):
		case c.JSON:
			_, _ = out.Write(jsonl.AppendVerdict(out.AvailableBuffer(), v, "")) // Flush returns any error
		default:
			fmt.Fprintln(out, describeVerdict(v))
		}
	})
	if err != nil {
		return err
	}
	if !c.JSON {
		fmt.Fprintf(out, "%s of %s: %s (%d proven, %d possible%s), %s.\n", counted(found.Events, "event"), counted(found.Processes, "process"),
			counted(found.Proven+found.Possible, "violation"), found.Proven, found.Possible, possible, counted(found.Uncertain, "uncertain span"))
	}
	switch err := out.Flush(); {
	case err != nil:
		return err
	case found.Proven+found.Possible > 0:
		return exitViolated
	case found.Uncertain > 0 || partial:
		return exitUncertain
	default:
		return nil
	}
}

// judge reports whether it lacked some of the time that was asked for.
func (c *checkCommand) judge(ctx context.Context, set *rules.Set, quiet func(*verdict.Verdict) bool, emit func(*verdict.Verdict)) (_ check.Summary, partial bool, _ error) {
	if c.Trace == nil {
		return c.backtest(ctx, check.Backtest{Rules: set, Quiet: quiet, Emit: emit})
	}
	defer c.Trace.Close()
	found, err := check.RunShowing(ctx, set, c.Trace, quiet, emit)
	if err != nil {
		err = fmt.Errorf("%s: %w", c.Trace.Name(), err)
	}
	return found, false, err
}
