package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func init() {
	register("report", "Show which predicates were violated most in a range of time, and for how long.", &reportCommand{})
}

// tableLines is how many predicates a table shows by default.
const tableLines = 20

type reportCommand struct {
	listingFlags
	periodFlags
	Rule    []string `sep:"none" placeholder:"NAME" help:"Only this rule. May be repeated."`
	Process []string `sep:"none" placeholder:"NAME" help:"Only predicates that include this process. May be repeated."`
	Whole   bool     `help:"List for each rule the spells in which any predicate was violated, with overlaps merged. --top keeps the longest."`
	Top     *uint32  `placeholder:"N" help:"Only so many predicates, or all with 0. The default is 20 in a table, and otherwise all."`
}

func (c *reportCommand) Run(ctx context.Context) error {
	period, err := c.period()
	if err != nil {
		return err
	}
	top := 0
	if c.Top != nil {
		top = int(*c.Top)
	} else if !c.JSON && !c.CSV {
		top = tableLines
	}
	q := url.Values{"rule": c.Rule, "process": c.Process, "top": {strconv.Itoa(top)}}
	client.SetPeriod(q, period)
	list, best := printListing[reportLine], "first"
	if c.Whole {
		q.Set("whole", "true")
		list, best = printListing[spellLine], "longest"
	}
	lines, err := list(ctx, &c.listingFlags, "/v1/report", q)
	if err == nil && c.Top == nil && top > 0 && lines == top {
		fmt.Printf("These are the %s %d. --top 0 shows all.\n", best, top)
	}
	return err
}

type spellLine struct {
	Rule, Certainty, From, To string
	Violated                  int64 `json:"violated_ns"`
	Ongoing                   bool
}

func (spellLine) header(exact bool) []string {
	if exact {
		return []string{"rule", "certainty", "from", "to", "violated_ns", "ongoing"}
	}
	return []string{"RULE", "CERTAINTY", "FROM", "TO", "VIOLATED"}
}

func (s spellLine) rows(exact bool) [][]string {
	if exact {
		return [][]string{fields(s.Rule, s.Certainty, s.From, s.To, s.Violated, s.Ongoing)}
	}
	length := fourDigits(time.Duration(s.Violated)).String()
	if s.Ongoing {
		length += " so far"
	}
	return [][]string{fields(s.Rule, s.Certainty, s.From, s.To, length)}
}

type reportLine struct {
	Rule               string
	Processes          []string
	Violations, Proven int64
	Violated           int64 `json:"violated_ns"`
	Least              int64 `json:"violated_least_ns"`
	Most               int64 `json:"violated_most_ns"`
	Uncertain          int64 `json:"uncertain_ns"`
	Folded             int64 `json:"folded_ns"`
	Undecided          int64 `json:"undecided_ns"`
}

func (reportLine) header(exact bool) []string {
	if exact {
		return slices.Concat([]string{"rule", "processes"}, jsonl.SumNames[:], []string{"undecided_ns"})
	}
	return []string{"RULE", "PROCESSES", "VIOLATIONS", "PROVEN", "VIOLATED", "AT LEAST", "AT MOST", "UNCERTAIN", "FOLDED", "UNDECIDED"}
}

func (r reportLine) rows(exact bool) [][]string {
	subjects := describeSubjects(&verdict.Verdict{Predicate: &verdict.Predicate{Processes: r.Processes}})
	if exact {
		list, _ := json.Marshal(r.Processes) // Text always marshals.
		subjects = string(list)
	}
	row := fields(r.Rule, subjects, r.Violations, r.Proven)
	for _, ns := range []int64{r.Violated, r.Least, r.Most, r.Uncertain, r.Folded, r.Undecided} {
		if exact {
			row = append(row, strconv.FormatInt(ns, 10))
		} else {
			row = append(row, fourDigits(time.Duration(ns)).String())
		}
	}
	return [][]string{row}
}

// fourDigits rounds to so many, or to a second if that is finer.
func fourDigits(d time.Duration) time.Duration {
	step := time.Nanosecond
	for step < time.Second && d >= 10_000*step {
		step *= 10
	}
	return d.Round(step)
}
