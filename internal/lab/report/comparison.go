package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/lab/chart"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

var ms = measure.Milliseconds

type comparison struct {
	s       *scenario.Scenario
	results []measure.Result
	levels  []measure.Level
	// own is the level at the scenario's own rate.
	own     *measure.Level
	figures []*figure
}

func newComparison(s *scenario.Scenario, results []measure.Result) *comparison {
	c := &comparison{s: s, results: results, levels: measure.Levels(s.Rates, results)}
	c.own, c.figures = &c.levels[slices.Index(s.Rates, s.OwnRate())], figures(s, c.levels)
	return c
}

// Comparison reports on the runs of both modes, which are in order of trial.
func Comparison(s *scenario.Scenario, seed uint64, engine string, results []measure.Result) *Report {
	c := newComparison(s, results)
	return &Report{
		Title: s.Name, Source: s.Source.Text, Answer: c.answer(), Terms: c.terms(), rows: c.rows(seed, engine),
		Setting: fmt.Sprintf("Program %s on %d towers and %d edges. %d runs of %v on the %s engine, seed %d.",
			s.ProgramName, len(s.Graph.Names), len(s.Rules.Edges), len(results), s.Duration, engine, seed),
		Sections: slices.Concat(
			[]Section{c.distribution(), c.timeline(seed, engine)}, c.sweep(), c.recoveries(), []Section{c.ranges(), c.effort(), c.faults()}),
	}
}

func mean(runs []measure.Result, of func(*measure.Result) float64) (sum float64) {
	for i := range runs {
		sum += of(&runs[i])
	}
	return sum / float64(len(runs))
}

func count(runs []measure.Result, is func(*measure.Result) bool) (n int) {
	for i := range runs {
		if is(&runs[i]) {
			n++
		}
	}
	return n
}

// at names the level that a section is about.
func (c *comparison) at() string {
	if c.s.Swept < 0 {
		return ""
	}
	return ", at " + c.rate(c.own.Rate)
}

func (c *comparison) terms() []Term {
	goal := ""
	if c.s.Program.HasGoal() {
		goal = " and with the program's goal met"
	}
	return []Term{
		{"A conflict", fmt.Sprintf("Each tower runs the program, and an edge joins two neighbours. They are in conflict while %s.", c.s.Rules.Rules[0].When)},
		{"The modes", "Lock-free, a tower acts on whatever it last heard from its neighbours. Locking, it first gets a lock and their fresh states."},
		{"A trial", "One run in each mode, from the same arbitrary states and through the same faults. Figures are means over the trials that have them, and less is better."},
		{"Time in violation", "The share of a run, its start included, in which any two neighbours were in conflict."},
		{"Convergence", fmt.Sprintf("The time from the start to the first legitimate state: one with no conflict%s, which would last for %v with no further fault.", goal, c.s.Hold)},
		{"Recovery", "The time from the end of a fault to the next legitimate state. It is 0 for a fault that did no harm."},
		{"Faults", "A stale read has a tower act on an old view of its neighbours, and a perturbation throws it into an arbitrary state. " +
			"A crash or a pause stops a whole process of towers, and those that crashed come back in arbitrary states."},
		{"Ahead", "The difference of the two means. A mode is called ahead only if the 95% interval of that difference lies above 0, by the monitor and by the true clock, " +
			"its range lies wholly below the other's, and all its runs converged."},
		{"At least", "Some runs ended before they reached a legitimate state, so the real mean may be higher. Such a mode is never called ahead."},
	}
}

func (c *comparison) sweep() []Section {
	if len(c.levels) == 1 {
		return nil
	}
	section := Section{
		Title: "Cost against fault rate",
		Note: "The shading is each mean's 95% interval. Two modes can differ where their shading overlaps, because the table compares them trial by trial. " +
			"A crossover, or change of winner, is named only if both its winners hold up when the intervals are widened for the number of rates tried.",
		Table: [][]string{{"figure", c.unit(), "lock-free", "locking", "trials won, lock-free : locking", "result"}}, Prose: true,
	}
	for _, f := range c.figures {
		measured := slices.DeleteFunc(slices.Clone(f.levels), func(l measure.Comparison) bool { return l.Trials == 0 })
		name := capital(f.name)
		for _, l := range measured {
			wins := fmt.Sprintf("%d : %d", l.Sides[world.LockFree].Wins, l.Sides[world.Locking].Wins)
			section.Table = append(section.Table, []string{name, number(l.Rate), f.mean(&l, world.LockFree), f.mean(&l, world.Locking), wins, f.outcome(&l)})
			name = ""
		}
		if len(measured) > 1 {
			section.Charts = append(section.Charts, c.curve(f, measured))
		}
	}
	return []Section{section}
}

func (c *comparison) curve(f *figure, levels []measure.Comparison) chart.Chart {
	plot := chart.Chart{
		Title: capital(f.name), Width: narrow, Y: chart.Axis{Label: "mean, " + f.unit.value},
		X: chart.Axis{Label: c.unit(), Root: true, Ticks: c.s.Rates, Max: slices.Max(c.s.Rates)},
	}
	for _, mode := range world.Modes {
		curve := chart.Series{Name: mode.String(), Colour: int(mode), Band: true, Dots: true}
		for _, l := range levels {
			e := l.Sides[mode].Interval
			curve.Points = append(curve.Points, chart.Point{X: l.Rate, Y: e.Mid, Lo: math.Max(e.Lo, 0), Hi: e.Hi})
		}
		plot.Series = append(plot.Series, curve)
	}
	return plot
}

func (c *comparison) recoveries() []Section {
	section := Section{
		Title: "Recovery, fault by fault",
		Note: fmt.Sprintf("Totals over the trials%s. A fault is timed if it ends by %v, which leaves %v to see what follows.",
			c.at(), c.s.Duration-c.s.Hold, c.s.Hold),
		Table: [][]string{{"fault", "mode", "timed", "needed recovery", "met another fault meanwhile", "had not recovered at the end", "longest recovery"}},
	}
	for _, kind := range kinds(c.s) {
		for mode, runs := range c.own.Runs {
			total := measure.Total(runs, kind)
			if total.Timed > 0 {
				section.Table = append(section.Table,
					cells(nouns[kind][0], world.Modes[mode], total.Timed, total.Harmful, total.Overlapped, total.Censored, milliseconds.of(total.Longest)))
			}
		}
	}
	if len(section.Table) == 1 {
		return nil
	}
	return []Section{section}
}

func (c *comparison) ranges() Section {
	section := Section{
		Title: "How exact the monitor was",
		Note: "Means" + c.at() + ". The figures come from the violations that skewmon's monitor calls likely. The range runs from counting only those that it proved " +
			"to counting all that it reported and all that it could not judge, and allows for the clocks' error. The lab knows what really happened, which checks both.",
		Table: [][]string{{"figure", "mode", "by likely violations", "from proven to all", "true", "runs whose range held the truth"}},
	}
	for _, f := range c.figures {
		if f.own.Trials == 0 {
			continue
		}
		for _, mode := range world.Modes {
			measured := count(c.own.Runs[mode], func(r *measure.Result) bool { _, ok := f.read(r); return ok })
			held := count(c.own.Runs[mode], func(r *measure.Result) bool { reading, ok := f.read(r); return ok && reading.Holds() })
			reading := f.own.Sides[mode].Mean
			section.Table = append(section.Table,
				cells(capital(f.name), mode, f.mean(f.own, mode), f.span(reading), f.unit.of(reading[measure.True]), fmt.Sprintf("%d of %d", held, measured)))
		}
	}
	return section
}
