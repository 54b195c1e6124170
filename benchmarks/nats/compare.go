package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

type comparison struct {
	Duration time.Duration `help:"The measured time of a run at 600 connections. A trial for the highest load gets half. The default is 20s."`
	Repeats  int           `help:"How often each figure is measured. The default is 3."`
	Quick    bool          `help:"Measure once, for 8s, and find the highest loads only to within a quarter."`
	Only     string        `enum:"all,delay,peak,stall" default:"all" help:"Make one of the comparisons: ${enum}."`
	Binary   string        `type:"existingfile" help:"The skewmon program. By default it is built from this checkout."`
}

// contender is one line of the comparison.
type contender struct {
	name string
	// measure gives one figure. One that does not count is as bad as can be.
	measure func(context.Context) (float64, error)
	figures []float64
}

// contest sets skewmon, which comes first, against NATS.
type contest struct {
	key, title, aim string
	contenders      []contender
}

// Run prints every run to standard error, and then the medians and their ratios.
func (c *comparison) Run(ctx context.Context) error {
	r, err := c.newRunner(ctx)
	defer r.close()
	if err != nil {
		return err
	}
	contests := slices.DeleteFunc(r.contests(), func(t contest) bool { return c.Only != "all" && c.Only != t.key })
	for range r.repeats {
		for _, t := range contests {
			for i := range t.contenders {
				next := &t.contenders[i]
				figure, err := next.measure(ctx)
				if err != nil {
					return fmt.Errorf("%s, %s: %w", t.title, next.name, err)
				}
				next.figures = append(next.figures, figure)
			}
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, t := range contests {
		fmt.Fprintf(table, "%s\tMedian\tEach run\tskewmon/NATS (aim: %s)\n", t.title, t.aim)
		for i, each := range t.contenders {
			fmt.Fprintf(table, "  %s\t%.1f\t%s\t", each.name, median(each.figures), strings.Trim(fmt.Sprintf("%.1f", each.figures), "[]"))
			if i > 0 {
				fmt.Fprintf(table, "%.3f", median(t.contenders[0].figures)/median(each.figures))
			}
			fmt.Fprintln(table)
		}
	}
	return table.Flush()
}

func median(figures []float64) float64 {
	sorted := slices.Sorted(slices.Values(figures))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// climb returns the highest count of towers that holds, on a ladder through from
// whose rungs are a factor of step apart. It is 0 if none does.
func climb(from int, step float64, holds func(towers int) (bool, error)) (int, error) {
	held, failed := 0, false
	for towers := from; towers > 0; {
		ok, err := holds(towers)
		if err != nil {
			return 0, err
		}
		rungs := float64(towers / perConnection)
		if ok {
			held, towers = towers, int(math.Ceil(rungs*step))*perConnection
		} else {
			failed, towers = true, int(rungs/step)*perConnection
		}
		if failed && held > 0 {
			break
		}
	}
	return held, nil
}
