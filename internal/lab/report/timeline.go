package report

import (
	"fmt"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/lab/chart"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
)

func (c *comparison) distribution() Section {
	plot := chart.Chart{Title: "Runs converged by each time" + c.at(), Width: wide, X: chart.Axis{Label: "ms"}, Y: chart.Axis{Label: "% of runs", Max: 100}}
	slowest := 0.0
	for _, r := range slices.Concat(c.own.Runs[:]...) {
		slowest = max(slowest, r.Convergence[measure.All].X)
	}
	plot.X.Max = c.horizon(slowest)
	for mode, runs := range c.own.Runs {
		curve := chart.Series{Name: world.Modes[mode].String(), Colour: mode, Band: true}
		for i := range wide/2 + 1 {
			x := plot.X.Max * float64(i) / (wide / 2)
			by := func(view measure.View) float64 {
				return 100 * float64(count(runs, func(r *measure.Result) bool {
					return !r.Convergence[view].Censored && r.Convergence[view].X <= x
				})) / float64(len(runs))
			}
			curve.Points = append(curve.Points, chart.Point{X: x, Y: by(measure.Likely), Lo: by(measure.All), Hi: by(measure.Proven)})
		}
		plot.Series = append(plot.Series, curve)
	}
	return Section{
		Title: "Convergence, run by run", Charts: []chart.Chart{plot},
		Note: "A line further to the left converges sooner. One that stops short of 100% has runs that did not converge. The shading is the range from proven violations to all.",
	}
}

// horizon is a time, in ms, a little past the last thing that a chart must show.
func (c *comparison) horizon(last float64) float64 {
	return min(math.Ceil(last*1.15+1), ms(c.s.Duration))
}

// timeline draws the trial whose run was the slowest to converge, in either mode.
func (c *comparison) timeline(seed uint64, engine string) Section {
	worst := slices.MaxFunc(slices.Concat(c.own.Runs[:]...), measure.BySlowness)
	trial := schedule.New(c.s, seed, worst.Trial).At(worst.Rate)
	section := Section{
		Title: "Timeline of the worst trial",
		Note: fmt.Sprintf("Edges in conflict in trial %d%s. No run was slower to converge than its %v one. "+
			"Both modes start from the same states and get the same faults, which are marked below each plot.", worst.Trial, c.at(), worst.Mode),
	}
	if engine == "sim" {
		section.Note += fmt.Sprintf(" To learn what held it up, run: skewmon lab replay DIR --trial %d --mode %v", worst.Trial, worst.Mode)
	}
	binWidth := ms(c.s.Duration) / measure.Bins
	runs, last, most := []measure.Result{c.own.Runs[0][worst.Trial-1], c.own.Runs[1][worst.Trial-1]}, 0.0, 1.0
	for _, f := range trial.Faults {
		if f.Kind != scenario.StaleRead {
			last = max(last, ms(f.End))
		}
	}
	for _, r := range runs {
		for bin, edges := range r.Unclear.Edges {
			if edges > 0 {
				last, most = max(last, float64(bin+1)*binWidth), max(most, math.Ceil(float64(edges)))
			}
		}
	}
	points := func(e measure.Exposure) (points []chart.Point) {
		for bin, edges := range e.Edges {
			points = append(points, chart.Point{X: (float64(bin) + 0.5) * binWidth, Y: float64(edges), Hi: float64(edges)})
		}
		return points
	}
	for _, r := range runs {
		plot := chart.Chart{
			Title: r.Mode.String(), Width: wide, Lanes: lanes(trial),
			X: chart.Axis{Label: "ms", Max: c.horizon(last)}, Y: chart.Axis{Label: "edges", Root: true, Max: most},
			Series: []chart.Series{
				{Name: "not clear: violated, uncertain or down", Colour: 3, Points: points(r.Unclear), Band: true, NoLine: true},
				{Name: "in likely violation", Colour: 3, Points: points(r.Violated[measure.Likely])},
				{Name: "truly in conflict", Colour: 4, Points: points(r.Violated[measure.True]), Dashed: true},
			},
		}
		if took := r.Convergence[measure.Likely]; !took.Censored {
			plot.Marks = []chart.Mark{{X: took.X, Label: "converged"}}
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
