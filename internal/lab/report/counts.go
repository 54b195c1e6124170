package report

import (
	"fmt"
	"strings"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func messageTime(r *measure.Result) float64 { return ms(r.Transit) / float64(max(r.Arrivals, 1)) }

// quantities are what is counted in each run. Those with no heading are only in the CSV file.
var quantities = []struct {
	heading, column string
	of              func(*measure.Result) float64
}{
	{"steps", "steps", func(r *measure.Result) float64 { return float64(r.Steps) }},
	{"hops", "hops", func(r *measure.Result) float64 { return float64(r.Hops) }},
	{"messages", "messages", func(r *measure.Result) float64 { return float64(r.Messages) }},
	{"of them for locks", "lock_messages", func(r *measure.Result) float64 { return float64(r.LockMessages) }},
	{"ms a message", "message_ms", messageTime},
	{"rereads under a lock", "rereads", func(r *measure.Result) float64 { return float64(r.Rereads) }},
	{"proven violations", "proven", func(r *measure.Result) float64 { return float64(r.Reported[measure.Proven]) }},
	{"", "possible", func(r *measure.Result) float64 { return float64(r.Reported[measure.Likely] + r.Reported[measure.All]) }},
	{"other likely ones", "possible_likely", func(r *measure.Result) float64 { return float64(r.Reported[measure.Likely]) }},
	{"unlikely ones", "possible_unlikely", func(r *measure.Result) float64 { return float64(r.Reported[measure.All]) }},
	{"", "violation_ms", func(r *measure.Result) float64 { return ms(r.Violated[measure.Proven].Any) }},
	{"", "true_violation_ms", func(r *measure.Result) float64 { return ms(r.Violated[measure.True].Any) }},
	{"", "unclear_ms", func(r *measure.Result) float64 { return ms(r.Unclear.Any) }},
	{"ms in conflict, summed over edges", "true_violation_edge_ms", func(r *measure.Result) float64 { return ms(r.Violated[measure.True].Total) }},
}

func (c *comparison) effort() Section {
	table := [][]string{{c.unit(), "mode"}}
	for _, l := range c.levels {
		for _, mode := range world.Modes {
			table = append(table, []string{number(l.Rate), mode.String()})
		}
	}
	for _, q := range quantities {
		if q.heading == "" || mean(c.results, q.of) == 0 {
			continue
		}
		table[0] = append(table[0], q.heading)
		for i := range table[1:] {
			table[i+1] = append(table[i+1], number(mean(c.levels[i/2].Runs[i%2], q.of)))
		}
	}
	return Section{
		Title: "Steps, messages and violations", Table: table,
		Note: fmt.Sprintf("Means for one run. Messages include each tower repeating its state every %v; their mean delay, queues included, leaves those out.", c.s.Refresh),
	}
}

func (c *comparison) faults() Section {
	section := Section{
		Title: "Faults planned and delivered",
		Note:  "Totals over all trials and rates. " + whyUndelivered,
		Table: [][]string{{"kind", "planned for each mode", "delivered, lock-free", "delivered, locking"}},
	}
	for kind := range scenario.Kinds {
		var planned, delivered [len(world.Modes)]int
		for _, r := range c.results {
			planned[r.Mode], delivered[r.Mode] = planned[r.Mode]+r.Planned[kind], delivered[r.Mode]+r.Delivered[kind]
		}
		if planned[0] > 0 {
			section.Table = append(section.Table, cells(kind, planned[0], delivered[0], delivered[1]))
		}
	}
	if len(section.Table) == 1 {
		section.Note, section.Table = "None was planned. The runs still start from arbitrary states.", nil
	}
	return section
}

// rows is the CSV file.
func (c *comparison) rows(seed uint64, engine string) (rows [][]string) {
	for _, r := range c.results {
		var head, row []string
		add := func(columns string, values ...any) {
			head, row = append(head, strings.Fields(columns)...), append(row, cells(values...)...)
		}
		took := r.Convergence
		add("engine seed trial rate mode converged", engine, seed, r.Trial, r.Rate, r.Mode, !took[measure.Likely].Censored)
		if c.s.Grid != nil {
			add(c.s.Grid.Key(), c.s.RowValue())
		}
		add("converged_min_ms converged_max_ms true_ms", took[measure.Proven].X, upperEnd(took), took[measure.True].X)
		for _, q := range quantities {
			add(q.column, q.of(&r))
		}
		planned, delivered := 0, 0
		for kind := range r.Planned {
			planned, delivered = planned+r.Planned[kind], delivered+r.Delivered[kind]
		}
		add("faults_planned faults_delivered converged_ms", planned, delivered, took[measure.Likely].X)
		violated, _ := measure.ViolatedShare(c.s.Duration)(&r)
		add("violated_pct violated_min_pct violated_max_pct violated_true_pct", views(violated)...)
		for _, kind := range kinds(c.s) {
			name, recovery := strings.ReplaceAll(kind.String(), "-", "_"), r.Recovery[kind]
			times := append(views(recovery.Mean), recovery.Longest.X)
			if recovery.Timed == 0 {
				times = []any{"", "", "", "", ""}
			}
			add(fmt.Sprintf("%s_timed %[1]s_harmful %[1]s_censored", name), recovery.Timed, recovery.Harmful, recovery.Censored)
			add(fmt.Sprintf("%s_recovery_ms %[1]s_recovery_min_ms %[1]s_recovery_max_ms %[1]s_recovery_true_ms %[1]s_longest_ms", name), times...)
		}
		if rows == nil {
			rows = append(rows, head)
		}
		rows = append(rows, row)
	}
	return rows
}

// views gives a figure, the ends of its range, and the truth.
func views(r measure.Reading) []any {
	return []any{r[measure.Likely].X, r[measure.Proven].X, upperEnd(r), r[measure.True].X}
}

// upperEnd is that of a reading's range, which a censored one does not have.
func upperEnd(r measure.Reading) any {
	if r[measure.All].Censored {
		return ""
	}
	return r[measure.All].X
}

// Row is the line that one run has in the CSV file.
func Row(s *scenario.Scenario, seed uint64, engine string, r measure.Result) []string {
	return (&comparison{s: s, results: []measure.Result{r}}).rows(seed, engine)[1]
}
