package cli

import (
	"bufio"
	"context"
	"fmt"
	"net/url"
	"os"
	"strconv"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/judge/check"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() {
	register("check", "Find the violations in a trace file, with no server. Exits 0 if clear, 1 if violated, 3 if only uncertain.", &checkCommand{})
}

// The statuses of a check that ran to its end, besides 0.
const (
	exitViolated  exitStatus = 1
	exitUncertain exitStatus = 3
)

type checkCommand struct {
	Trace     *os.File `arg:"" help:"Events in JSON Lines, or - for standard input."`
	Rules     string   `required:"" placeholder:"FILE" help:"The rules file."`
	JSON      bool     `help:"Print verdicts as JSON Lines, and no summary."`
	Status    []string `placeholder:"STATUS" help:"Show these: violated, uncertain, clear or all. The default is violated,uncertain."`
	Certainty []string `placeholder:"WORD" help:"Show only proven, or only possible, violations."`
	Likely    bool     `help:"Do not show the violations that the estimate of the clocks makes unlikely."`
	Rule      []string `sep:"none" placeholder:"NAME" help:"Show only this rule's verdicts. May be repeated."`
	Process   []string `sep:"none" placeholder:"NAME" help:"Show only verdicts that involve this process. May be repeated."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	// Loading rules and judging can go long without looking at ctx, and leave nothing to clean up.
	defer context.AfterFunc(ctx, func() {
		fmt.Fprintln(os.Stderr, "skewmon: interrupted")
		os.Exit(exitError)
	})()
	defer c.Trace.Close()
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
	quiet := func(p *verdict.Predicate) bool { return filter.Accepts(&verdict.Verdict{Predicate: p}) }
	found, err := check.RunShowing(context.WithoutCancel(ctx), set, c.Trace, quiet, func(v *verdict.Verdict) {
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
		return fmt.Errorf("%s: %w", c.Trace.Name(), err)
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
	case found.Uncertain > 0:
		return exitUncertain
	default:
		return nil
	}
}
