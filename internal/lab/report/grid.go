package report

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// HeatMap shows which mode is ahead on one figure, at each point of a grid.
type HeatMap struct {
	Title, Down, Across string
	Columns             []string
	Rows                []HeatRow
}

// HeatRow is the points at one value of the grid.
type HeatRow struct {
	Name  string
	Cells []HeatCell
}

// HeatCell is one point. Heat, from 0 to 100, is how strongly it has its mode's colour.
type HeatCell struct {
	Text, Detail string
	Colour, Heat int
}

// Sweep reports on each of a scenario's rows, whose results are in order of trial.
func Sweep(s *scenario.Scenario, seed uint64, engine string, results [][]measure.Result) *Report {
	g := s.Grid
	if g == nil {
		return Comparison(s, seed, engine, results[0])
	}
	own := slices.Index(g.Values, g.Own)
	r := Comparison(g.Rows[own], seed, engine, results[own])
	r.rows = r.rows[:1:1]
	var rows []*comparison
	for i, row := range g.Rows {
		rows = append(rows, newComparison(row, results[i]))
		r.rows = append(r.rows, rows[i].rows(seed, engine)[1:]...)
	}
	at := number(g.Own) + " " + rowUnit(s, g.Own)
	section := Section{
		Title: "Where each mode wins",
		Note: "Each cell names the mode that is ahead, and by what share of the other's mean. Among many points some would show a winner by chance. " +
			"So a cell is coloured only if its winner holds up when the intervals are widened for the number of points, and otherwise has a question mark. " +
			"The rest of this page is about " + at + ".",
	}
	r.Answer = slices.Insert(r.Answer, 1, "That is with "+at+".")
	for i := range rows[own].figures {
		heat, sentence := heatMap(s, rows, i)
		section.HeatMaps, r.Answer = append(section.HeatMaps, heat), append(r.Answer, sentence)
	}
	r.Sections = slices.Insert(r.Sections, 0, section)
	return r
}

func rowUnit(s *scenario.Scenario, value float64) string {
	if s.Grid.Fault == scenario.SweptTowers {
		return "towers"
	}
	return rateUnit(s.Faults[s.Grid.Fault].Kind, value)
}

// heatMap draws one of the rows' figures, and counts each mode's wins in a sentence.
func heatMap(s *scenario.Scenario, rows []*comparison, figure int) (HeatMap, string) {
	name, points := rows[0].figures[figure].name, len(rows)*len(s.Rates)
	heat := HeatMap{Title: capital(name), Down: rowUnit(s, 0), Across: rows[0].unit()}
	for _, rate := range s.Rates {
		heat.Columns = append(heat.Columns, number(rate))
	}
	var wins [len(world.Modes)]int
	for i, c := range rows {
		row, f := HeatRow{Name: number(s.Grid.Values[i])}, c.figures[figure]
		for _, point := range f.levels {
			row.Cells = append(row.Cells, f.cell(&point, points))
			if point.SettledAmong(points) {
				wins[point.Leader]++
			}
		}
		heat.Rows = append(heat.Rows, row)
	}
	return heat, fmt.Sprintf("%s, over the whole sweep: lock-free wins %d of %d points, and locking %d.", heat.Title, wins[world.LockFree], points, wins[world.Locking])
}

func (f *figure) cell(c *measure.Comparison, points int) HeatCell {
	if c.Trials == 0 {
		return HeatCell{Detail: "not measured"}
	}
	cell := HeatCell{
		Text: "no winner", Colour: int(c.Leader),
		Detail: fmt.Sprintf("%s lock-free, %s locking: %s", f.mean(c, world.LockFree), f.mean(c, world.Locking), f.outcome(c)),
	}
	if !c.Settled() {
		return cell
	}
	lead := c.Lead.Mid / c.Sides[c.Leader.Other()].Interval.Mid
	cell.Text = fmt.Sprintf("%v %.0f%%", c.Leader, 100*lead)
	if c.SettledAmong(points) {
		// Any darker, and the text would be hard to read.
		cell.Heat = 12 + int(48*lead)
	} else {
		cell.Text += "?"
	}
	return cell
}
