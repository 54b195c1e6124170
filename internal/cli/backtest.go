package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/skewmon/skewmon/internal/check"
)

// backtest fills in the rest of b, and runs it. It reports whether some of the period has expired or is yet to be saved,
// or a rule had nothing to judge.
func (c *checkCommand) backtest(ctx context.Context, b check.Backtest) (found check.Summary, partial bool, err error) {
	b.Period, err = c.period()
	if err != nil {
		return found, false, err
	}
	b.Source, err = c.connect()
	if err != nil {
		return found, false, err
	}
	plan, err := b.Plan(ctx)
	if err != nil {
		return found, false, c.advise(err)
	}
	printHoles(plan.Holes)
	b.Progress = showProgress("judged", plan.Events(), "events")
	found, err = b.Run(ctx, &plan)
	// A cluster's processes come and go, so good rules may have none in a period.
	if idle, ok := errors.AsType[check.IdleRulesError](err); ok {
		for _, why := range idle {
			fmt.Fprintf(os.Stderr, "warning: %v, so that rule is not judged\n", why)
		}
		return found, true, nil
	}
	return found, !plan.Holes.Expired.Empty() || !plan.Holes.Undecided.Empty(), err
}
