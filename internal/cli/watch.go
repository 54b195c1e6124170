package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() { register("watch", "Follow a cluster's verdicts.", &watchCommand{}) }

const (
	// longWait is the wait for a process that earns a warning.
	longWait     = 5 * time.Second
	waitsWatched = 10
)

type watchCommand struct {
	clusterFlags
	periodFlags
	After     string   `placeholder:"CURSOR" help:"Start after this cursor, or 'now' for new verdicts only. The default is the oldest verdict kept."`
	Follow    bool     `default:"true" negatable:"" help:"Wait for new verdicts, unless --to is given."`
	Rule      []string `sep:"none" placeholder:"NAME" help:"Only this rule's verdicts. May be repeated."`
	Process   []string `sep:"none" placeholder:"NAME" help:"Only verdicts about this process. May be repeated."`
	Status    string   `placeholder:"LIST" help:"Any of violated, uncertain and clear, or all. The default is violated,uncertain."`
	Certainty string   `placeholder:"WORD" help:"Only violations that are proven, or only those that are possible."`
	Likely    bool     `help:"Leave out the violations that the estimate of the clocks makes unlikely."`
	JSON      bool     `help:"Print JSON Lines."`
}

func (c *watchCommand) Run(ctx context.Context) error {
	period, err := c.period()
	if err != nil {
		return err
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	return c.advise(printVerdicts(ctx, cluster, c.JSON, client.Query{
		Period: period, Noted: printNote, After: c.After, Follow: c.Follow && !c.To.set,
		Rules: c.Rule, Processes: c.Process, Status: c.Status, Certainty: c.Certainty, Likely: c.Likely, BusyAt: client.Busy,
	}))
}

// printVerdicts prints verdicts until ctx ends, with warnings on standard error.
func printVerdicts(ctx context.Context, cluster *client.Client, asJSON bool, query client.Query) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	unreached := make(chan error, 1)
	if query.Follow {
		go func() {
			// Following retries for ever, which would hide a wrong address. It cannot wait for this, since "now" would pass.
			if _, err := cluster.Status(ctx, 0); err != nil && ctx.Err() == nil {
				unreached <- err
				cancel()
			}
			for _, name := range unheardOf(ctx, cluster, query.Processes) {
				fmt.Fprintf(os.Stderr, "warning: process %q has saved no events so far\n", name)
			}
			warnOfTrouble(ctx, cluster)
		}()
	}
	out := bufio.NewWriterSize(os.Stdout, 64<<10)
	query.Idle = func() { _ = out.Flush() } // The next write reports a failure.
	printed := false
	err := cluster.Verdicts(ctx, query, func(line []byte) error {
		printed = true
		if asJSON {
			_, _ = out.Write(line)
			return out.WriteByte('\n')
		}
		v, cursor, err := jsonl.ParseVerdict(line)
		if err == nil {
			_, err = fmt.Fprintf(out, "%s  [%s]\n", describeVerdict(v), printable(cursor))
		}
		return err
	})
	switch {
	case len(unreached) > 0:
		err = <-unreached
	case query.Follow && ctx.Err() != nil:
		err = nil
	case err == nil && !printed:
		if names := unheardOf(ctx, cluster, query.Processes); len(names) > 0 {
			err = fmt.Errorf("process %q has saved no events, so nothing is known of it; check its spelling", names[0])
		}
	}
	return errors.Join(err, out.Flush())
}

// unheardOf returns the processes that are known to have saved nothing. The cluster takes any name that a pattern matches.
func unheardOf(ctx context.Context, cluster *client.Client, processes []string) []string {
	return slices.DeleteFunc(slices.Clone(processes), func(name string) bool {
		events, err := cluster.Events(ctx, name)
		if err != nil {
			refusal, refused := errors.AsType[*api.Error](err)
			return !refused || refusal.Code != api.CodeNotFound
		}
		defer events.Close()
		_, err = io.ReadFull(events, make([]byte, 1))
		return !errors.Is(err, io.EOF)
	})
}

// warnOfTrouble says why verdicts may be missing, once for each episode: the
// cluster or a shard is out of reach, has waited long for a process, or lags on a rule.
func warnOfTrouble(ctx context.Context, cluster *client.Client) {
	var warned map[string]bool
	down := false
	for tick := time.Tick(time.Second); ; {
		status, err := cluster.Status(ctx, waitsWatched)
		if err == nil && !status.Ready {
			err = errors.New(status.Reason)
		}
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && !down:
			fmt.Fprintf(os.Stderr, "warning: verdicts may be delayed: %s\n", printable(err.Error()))
		case err == nil && down:
			fmt.Fprintln(os.Stderr, "The cluster answers again.")
		case err == nil:
			warned = warnOfDelays(&status, warned)
		}
		down = err != nil
		<-tick
	}
}

// warnOfDelays warns of the stale shards, long waits, slow rules and contested names that are new, and returns them all.
func warnOfDelays(status *api.Status, warned map[string]bool) map[string]bool {
	delays := map[string]bool{}
	warn := func(what, detail string) {
		if !warned[what] {
			fmt.Fprintf(os.Stderr, "warning: %s: %s\n", what, detail)
		}
		delays[what] = true
	}
	for _, shard := range status.Stale {
		warn(fmt.Sprintf("verdicts of shard %d may be delayed", shard), "none of its replicas is up to date")
	}
	for _, wait := range status.Waiting {
		if time.Duration(wait.For) > longWait {
			warn("waiting for "+printable(wait.Process), describeWait(wait))
		}
	}
	for _, rule := range status.Slow {
		warn("rule "+printable(rule)+" is late", "judging it lags behind the events")
	}
	for _, name := range status.Contested {
		warn("two live processes are named "+printable(name), "nothing about it is clear until one stops")
	}
	return delays
}

func describeWait(wait api.Wait) string {
	length := time.Duration(wait.For).Round(100 * time.Millisecond).String()
	since := "silent for " + length
	switch {
	case wait.NeverSeen:
		since = "never seen"
	case wait.Ended:
		since = "ended " + length + " ago"
	case wait.ClockStuck:
		since = "clock stuck for " + length
	}
	if wait.Predicates > 0 {
		since += ", holding back " + counted(wait.Predicates, "predicate")
	}
	if wait.DoubtfulIn > 0 {
		since += ", doubtful in " + counted(wait.DoubtfulIn, "predicate") + " going on without it"
	}
	return since
}
