package report

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/lab/chart"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
)

var ms = measure.Milliseconds

type comparison struct {
	s       *scenario.Scenario
	results []measure.Result
	levels  []measure.Level
	// own is the level at the scenario's own rate.
	own *measure.Level
}

// Comparison reports on the runs of both modes, which are in order of trial.
func Comparison(s *scenario.Scenario, seed uint64, engine string, results []measure.Result) *Report {
	c := &comparison{s: s, results: results, levels: measure.Compare(s.Rates, results)}
	c.own = &c.levels[slices.Index(s.Rates, s.OwnRate())]
	return &Report{
		Title: s.Name, Source: s.Source.Text, Answer: c.answer(), rows: c.rows(seed, engine),
		Setting: fmt.Sprintf("Program %s on %d towers and %d edges. %d runs of %v on the %s engine, seed %d.",
			s.ProgramName, len(s.Graph.Names), len(s.Rules.Edges), len(results), s.Duration, engine, seed),
		Sections: []Section{c.cost(), c.distribution(), c.timeline(schedule.New(s, seed, 1).At(s.OwnRate())), c.effort(), c.faults()},
	}
}

func mean(runs []measure.Result, of func(*measure.Result) float64) (sum float64) {
	for i := range runs {
		sum += of(&runs[i])
	}
	return sum / float64(len(runs))
}

func estimate(e measure.Estimate) string {
	return fmt.Sprintf("%s (%s–%s)", number(e.Mid), number(e.Lo), number(e.Hi))
}

func (c *comparison) cost() Section {
	section := Section{
		Title: "Cost against fault rate",
		Note: "Medians over the trials, with 95% intervals that cover both chance and the monitor's own doubt. A speed-up above 1 favours lock-free. " +
			"A run that did not converge counts as taking for ever.",
		Table: [][]string{{c.unit(), "lock-free, ms", "locking, ms", "speed-up", "lock-free runs not converged", "locking runs not converged"}},
	}
	x := chart.Axis{Label: c.unit(), Root: true, Ticks: c.s.Rates, Max: slices.Max(c.s.Rates)}
	plot := chart.Chart{Title: "Convergence time", Width: wide, X: x, Y: chart.Axis{Label: "median ms"}}
	for _, mode := range world.Modes {
		series := chart.Series{Name: mode.String(), Colour: int(mode), Band: true, Dots: true}
		for _, l := range c.levels {
			series.Points = append(series.Points, chart.Point{X: l.Rate, Y: l.Time[mode].Mid, Lo: l.Time[mode].Lo, Hi: l.Time[mode].Hi})
		}
		plot.Series = append(plot.Series, series)
	}
	for _, l := range c.levels {
		section.Table = append(section.Table, slices.Concat(
			[]string{number(l.Rate), estimate(l.Time[0]), estimate(l.Time[1]), estimate(l.SpeedUp)}, cells(l.Failures[0], l.Failures[1])))
	}
	if rate, found := measure.BreakEven(c.levels); found {
		plot.Marks = []chart.Mark{{X: rate.Mid, Label: "break-even"}}
	}
	if len(c.levels) > 1 {
		section.Charts = []chart.Chart{plot}
	}
	return section
}

// at names the level that a section is about.
func (c *comparison) at() string {
	if c.s.Swept < 0 {
		return ""
	}
	return ", at " + c.rate(c.own.Rate)
}

func (c *comparison) distribution() Section {
	plot := chart.Chart{Title: "Runs converged by each time" + c.at(), Width: wide, X: chart.Axis{Label: "ms"}, Y: chart.Axis{Label: "% of runs", Max: 100}}
	plot.X.Max = c.horizon(slices.Concat(c.own.Runs[:]...), 0)
	for mode, runs := range c.own.Runs {
		seen := chart.Series{Name: world.Modes[mode].String() + ", the monitor's range", Colour: mode, Band: true, NoLine: true}
		truth := chart.Series{Name: world.Modes[mode].String() + ", true", Colour: mode}
		for i := range wide/2 + 1 {
			x := plot.X.Max * float64(i) / (wide / 2)
			by := func(done func(r *measure.Result) bool) float64 {
				return mean(runs, func(r *measure.Result) float64 { return map[bool]float64{true: 100}[done(r)] })
			}
			seen.Points = append(seen.Points, chart.Point{
				X:  x,
				Lo: by(func(r *measure.Result) bool { return r.Convergence().Hi <= x }),
				Hi: by(func(r *measure.Result) bool {
					return r.Convergence().Lo <= x && r.Seen.Earliest+c.s.Hold <= c.s.Duration
				}),
			})
			truth.Points = append(truth.Points, chart.Point{
				X: x, Y: by(func(r *measure.Result) bool {
					return ms(r.True.Settled) <= x && r.True.Settled+c.s.Hold <= c.s.Duration
				}),
			})
		}
		plot.Series = append(plot.Series, seen, truth)
	}
	held := mean(c.results, func(r *measure.Result) float64 { return map[bool]float64{true: 1}[r.Holds()] }) * float64(len(c.results))
	return Section{
		Title: "Convergence distributions", Charts: []chart.Chart{plot},
		Note: fmt.Sprintf("The monitor gives each run a range: from the end of its last proven violation to the start of the final clear span, which must last %v. "+
			"That range held the true time in %.0f of all %d runs.", c.s.Hold, held, len(c.results)),
	}
}

// horizon is a time, in ms, a little past both least and the end of the runs' disorder.
func (c *comparison) horizon(runs []measure.Result, least float64) float64 {
	for _, r := range runs {
		least = max(least, ms(r.Seen.Latest))
	}
	return min(math.Ceil(least*1.15+1), ms(c.s.Duration))
}

func (c *comparison) timeline(trial *schedule.Trial) Section {
	section := Section{
		Title: "Timeline of the first trial",
		Note:  "Edges in conflict" + c.at() + ". Both modes start from the same states and get the same faults, which are marked below each plot.",
	}
	runs, lastFault, most := []measure.Result{c.own.Runs[0][0], c.own.Runs[1][0]}, 0.0, 1.0
	for _, f := range trial.Faults {
		if f.Kind != scenario.StaleRead {
			lastFault = max(lastFault, ms(f.End))
		}
	}
	for _, r := range runs {
		most = max(most, math.Ceil(float64(slices.Max(r.Seen.Unclear.Edges))))
	}
	points := func(e measure.Exposure) (points []chart.Point) {
		for bin, edges := range e.Edges {
			points = append(points, chart.Point{X: (float64(bin) + 0.5) * ms(c.s.Duration) / measure.Bins, Y: float64(edges), Hi: float64(edges)})
		}
		return points
	}
	for _, r := range runs {
		plot := chart.Chart{
			Title: r.Mode.String(), Width: wide, Lanes: lanes(trial),
			X: chart.Axis{Label: "ms", Max: c.horizon(runs, lastFault)}, Y: chart.Axis{Label: "edges", Root: true, Max: most},
			Series: []chart.Series{
				{Name: "not clear: violated or uncertain", Colour: 3, Points: points(r.Seen.Unclear), Band: true, NoLine: true},
				{Name: "in proven violation", Colour: 3, Points: points(r.Seen.Violated)},
				{Name: "truly in conflict", Colour: 4, Points: points(r.True.Violated), Dashed: true},
			},
		}
		if r.Seen.Converged {
			plot.Marks = []chart.Mark{{X: ms(r.Seen.Latest), Label: "converged"}}
		}
		section.Charts = append(section.Charts, plot)
	}
	return section
}

// lanes marks each kind of fault. Those that take no time are counted in bins, as
// there may be very many.
func lanes(trial *schedule.Trial) (lanes []chart.Lane) {
	width := ms(trial.Scenario.Duration) / measure.Bins
	for kind, planned := range trial.Planned() {
		lane, bins := chart.Lane{Name: scenario.Kind(kind).String()}, make([]int, measure.Bins+1)
		for _, f := range trial.Faults {
			switch {
			case int(f.Kind) != kind:
			case f.For > 0:
				lane.Spans = append(lane.Spans, chart.Span{From: ms(f.Start), To: ms(f.End), Weight: 0.5})
			default:
				bins[int(ms(f.Start)/width)]++
			}
		}
		most := float64(slices.Max(bins))
		for bin, n := range bins {
			if n > 0 {
				lane.Spans = append(lane.Spans, chart.Span{From: float64(bin) * width, To: float64(bin+1) * width, Weight: 0.1 + 0.6*float64(n)/most})
			}
		}
		if planned > 0 {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

func messageTime(r *measure.Result) float64 { return ms(r.Transit) / float64(max(r.Arrivals, 1)) }

// quantities are what is counted in each run.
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
	{"proven violations", "proven", func(r *measure.Result) float64 { return float64(r.Seen.Proven) }},
	{"possible ones", "possible", func(r *measure.Result) float64 { return float64(r.Seen.Possible) }},
	{"ms in proven violation", "violation_ms", func(r *measure.Result) float64 { return ms(r.Seen.Violated.Any) }},
	{"ms in true violation", "true_violation_ms", func(r *measure.Result) float64 { return ms(r.True.Violated.Any) }},
	{"ms not clear", "unclear_ms", func(r *measure.Result) float64 { return ms(r.Seen.Unclear.Any) }},
	{"true edge-ms", "true_violation_edge_ms", func(r *measure.Result) float64 { return ms(r.True.Violated.Total) }},
}

func (c *comparison) effort() Section {
	table := [][]string{{"rate", "mode"}}
	for _, l := range c.levels {
		for _, mode := range world.Modes {
			table = append(table, []string{number(l.Rate), mode.String()})
		}
	}
	for _, q := range quantities {
		if mean(c.results, q.of) == 0 {
			continue
		}
		table[0] = append(table[0], q.heading)
		for i := range table[1:] {
			table[i+1] = append(table[i+1], number(mean(c.levels[i/2].Runs[i%2], q.of)))
		}
	}
	return Section{
		Title: "Steps, messages and time in violation", Table: table,
		Note: fmt.Sprintf("Means for one run. Messages include each tower repeating its state every %v; their mean delay, queues included, leaves those out. Time counts while any edge is in violation, and edge-ms adds up the edges.", c.s.Refresh),
	}
}

func (c *comparison) faults() Section {
	section := Section{
		Title: "Faults planned and delivered",
		Note:  "Totals over all trials and rates. A fault is not delivered if its tower is down, and a stale read is not if the run ends before the tower reads.",
		Table: [][]string{{"kind", "planned for each mode", "delivered, lock-free", "delivered, locking"}},
	}
	for kind := range len(scenario.Counts{}) {
		var planned, delivered [len(world.Modes)]int
		for _, r := range c.results {
			planned[r.Mode], delivered[r.Mode] = planned[r.Mode]+r.Planned[kind], delivered[r.Mode]+r.Delivered[kind]
		}
		if planned[0] > 0 {
			section.Table = append(section.Table, cells(scenario.Kind(kind), planned[0], delivered[0], delivered[1]))
		}
	}
	if len(section.Table) == 1 {
		section.Note, section.Table = "None was planned. The runs still start from arbitrary states.", nil
	}
	return section
}

func (c *comparison) rows(seed uint64, engine string) [][]string {
	head := strings.Fields("engine seed trial rate mode converged converged_min_ms converged_max_ms true_ms")
	for _, q := range quantities {
		head = append(head, q.column)
	}
	rows := [][]string{append(head, "faults_planned", "faults_delivered")}
	for _, r := range c.results {
		row := cells(engine, seed, r.Trial, r.Rate, r.Mode, r.Seen.Converged, ms(r.Seen.Earliest), ms(r.Seen.Latest), ms(r.True.Settled))
		if !r.Seen.Converged {
			row[slices.Index(head, "converged_max_ms")] = ""
		}
		for _, q := range quantities {
			row = append(row, cells(q.of(&r))...)
		}
		planned, delivered := 0, 0
		for kind := range r.Planned {
			planned, delivered = planned+r.Planned[kind], delivered+r.Delivered[kind]
		}
		rows = append(rows, append(row, cells(planned, delivered)...))
	}
	return rows
}
