package cli

import (
	"context"
	"fmt"
	"os"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/export"
)

func init() { register("export", "Write out a cluster's saved events.", &exportCommand{}) }

type exportCommand struct {
	clusterFlags
	periodFlags
	Process []string `sep:"none" placeholder:"NAME" help:"Only this process, or those that a pattern such as 'db-*' matches. May be repeated."`
	JSON    bool     `xor:"format" help:"Write JSON Lines, as 'skewmon check' and 'skewmon send' read. That is the default."`
	CSV     bool     `xor:"format" help:"Write CSV, without stamps and clock bounds."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	period, err := c.period()
	if err != nil {
		return err
	}
	cluster, err := c.connect()
	if err != nil {
		return err
	}
	plan, err := cluster.Plan(ctx, past.Selection{Period: period, Processes: c.Process})
	if err != nil {
		return c.advise(err)
	}
	printHoles(plan.Holes)
	if c.CSV {
		fmt.Print(export.CSVHeader)
	}
	progress, options := showProgress("exported", plan.Events(), "events"), export.Options{CSV: c.CSV}
	return export.Write(ctx, cluster, &plan, options, func(text []byte, events int) error {
		progress(events)
		_, err := os.Stdout.Write(text)
		return err
	})
}
