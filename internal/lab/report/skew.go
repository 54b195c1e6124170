package report

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/lab/chart"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/skew"
)

// Skew reports on a skew study.
func Skew(s *scenario.Scenario, seed uint64, study *skew.Study) *Report {
	// falls is the first epsilon at which no more than that share is false.
	falls := func(share float64) string {
		if i := slices.IndexFunc(study.Threshold, func(p skew.Point) bool { return p.Measured <= share }); i >= 0 {
			return number(ms(study.Threshold[i].Epsilon)) + " ms"
		}
		return "more than was tried"
	}
	own := slices.DeleteFunc(slices.Clone(study.Networks), func(n skew.Network) bool { return n.Epsilon != s.Clocks.Epsilon })
	silent := &own[len(own)-1]
	return &Report{
		Title: s.Name, Source: s.Source.Text, rows: skewRows(study),
		Setting: fmt.Sprintf("A skew study on the sim engine, seed %d.", seed),
		Answer: []string{
			fmt.Sprintf("With %d processes in one predicate, an asynchronous monitor's alarms are over 90%% false below an epsilon of %s, and under 10%% false from %s.",
				s.Skew.Processes, falls(0.9), falls(0.1)),
			fmt.Sprintf("The measured curve is within %.3f of the formula.", study.Deviation()),
			fmt.Sprintf("Among towers that do not talk, at an epsilon of %v, %s of the textbook monitor's alarms are real, and %s of those that clock bounds do not refute.",
				s.Clocks.Epsilon, percent(silent.RealShare(skew.Textbook)), percent(silent.RealShare(skew.Bounded))),
		},
		Sections: []Section{threshold(s, study), monitors(s, study, own)},
	}
}

func threshold(s *scenario.Scenario, study *skew.Study) Section {
	measured, formula := chart.Series{Name: "measured", Dots: true, NoLine: true}, chart.Series{Name: "formula", Colour: 1}
	for _, p := range study.Threshold {
		measured.Points = append(measured.Points, chart.Point{X: ms(p.Epsilon), Y: 100 * p.Measured})
		formula.Points = append(formula.Points, chart.Point{X: ms(p.Epsilon), Y: 100 * p.Formula})
	}
	return Section{
		Title: "The threshold",
		Note: fmt.Sprintf("In each tick of %v, each process is true with chance β = %s and sends with chance %s. A vector-clock monitor raised %d alarms. "+
			"One is false if its states lie more than ε ticks apart. The formula is 1 − (1 − (1 − β)^ε)^(n − 1), and ignores messages.",
			s.Skew.Tick, number(s.Skew.Truth), number(s.Skew.Sends), study.Alarms),
		Charts: []chart.Chart{{
			Title: "False alarms", Width: wide, X: chart.Axis{Label: "epsilon, ms"}, Y: chart.Axis{Label: "% of alarms", Max: 100},
			Series: []chart.Series{formula, measured}, Marks: []chart.Mark{{X: ms(s.Clocks.Epsilon), Label: "this scenario"}},
		}},
	}
}

func talk(delay time.Duration) string {
	if delay == 0 {
		return "no messages"
	}
	return "messages take " + number(ms(delay)) + " ms"
}

func monitors(s *scenario.Scenario, study *skew.Study, own []skew.Network) Section {
	section := Section{
		Title: "Six monitors on the tower network",
		Note: fmt.Sprintf("%d towers hop %s times a second, and their clocks spread in step with epsilon. The last three monitors are skewmon's own detector. "+
			"The table gives the share of alarms that were real, and then the share of true violations missed, at an epsilon of %v.",
			len(s.Graph.Names), number(s.HopRate), s.Clocks.Epsilon),
		Table: [][]string{{"monitor"}},
	}
	for _, name := range skew.Monitors {
		section.Table = append(section.Table, []string{name})
	}
	for _, n := range own {
		section.Table[0] = append(section.Table[0], talk(n.Delay))
		for m := range skew.Monitors {
			section.Table[m+1] = append(section.Table[m+1], fmt.Sprintf("%.1f%% / %.1f%%", 100*n.RealShare(m), 100*n.MissedShare(m)))
		}
	}
	for sweep := range slices.Chunk(study.Networks, len(study.Networks)/len(own)) {
		section.Charts = append(section.Charts,
			shares(sweep, "Real alarms", "% of alarms", (*skew.Network).RealShare),
			shares(sweep, "Missed violations", "% of true violations", (*skew.Network).MissedShare))
	}
	return section
}

func shares(sweep []skew.Network, title, unit string, share func(*skew.Network, int) float64) chart.Chart {
	plot := chart.Chart{Title: title + ": " + talk(sweep[0].Delay), Width: narrow, X: chart.Axis{Label: "epsilon, ms", Root: true}, Y: chart.Axis{Label: unit, Max: 100}}
	for _, n := range sweep {
		plot.X.Ticks, plot.X.Max = append(plot.X.Ticks, ms(n.Epsilon)), ms(n.Epsilon)
	}
	for m, name := range skew.Monitors {
		series := chart.Series{Name: name, Colour: m, Dots: true}
		for _, n := range sweep {
			series.Points = append(series.Points, chart.Point{X: ms(n.Epsilon), Y: 100 * share(&n, m)})
		}
		plot.Series = append(plot.Series, series)
	}
	return plot
}

func skewRows(study *skew.Study) [][]string {
	rows := [][]string{strings.Fields("part monitor delay_ms epsilon_ms alarms false_share formula missed_share")}
	for _, p := range study.Threshold {
		rows = append(rows, cells("threshold", "vector clocks", "", ms(p.Epsilon), study.Alarms, p.Measured, p.Formula, ""))
	}
	for _, n := range study.Networks {
		var delay any = ms(n.Delay)
		if n.Delay == 0 {
			delay = ""
		}
		for m, name := range skew.Monitors {
			rows = append(rows, cells("towers", name, delay, ms(n.Epsilon), n.Scores[m].Alarms, 1-n.RealShare(m), "", n.MissedShare(m)))
		}
	}
	return rows
}
