package scenario

import (
	"fmt"
	"slices"
)

// SweptTowers is the Fault of a grid whose rows differ in their number of towers.
const SweptTowers = -1

// Grid is a sweep over towers, or over a second fault. Each of its values makes a row: a
// whole scenario, which sweeps the first fault's rates as any other does.
type Grid struct {
	// Fault indexes the fault whose rate the rows differ in.
	Fault int
	// Values rise, and include Own, which the answer is about.
	Values []float64
	Own    float64
	// Rows has one for each value. It is empty in a row's own Grid.
	Rows []*Scenario
}

// Key names the swept quantity in schedules and results.
func (g *Grid) Key() string {
	if g.Fault == SweptTowers {
		return "towers"
	}
	return "second_rate"
}

// Rows returns the scenarios to run: those of its grid, or else itself.
func (s *Scenario) Rows() []*Scenario {
	if s.Grid == nil {
		return []*Scenario{s}
	}
	return s.Grid.Rows
}

// RowValue is the value of the grid that a row takes.
func (s *Scenario) RowValue() float64 { return s.Grid.Values[s.Source.Row-1] }

func sweepOf(others []float64, own float64) []float64 {
	return slices.Compact(slices.Sorted(slices.Values(append(others, own))))
}

// sweepRows notes a grid, and returns the value that this scenario takes.
func (p *parser) sweepRows(n *node, fault int, others []float64, own float64) float64 {
	if p.Grid != nil {
		p.Fail(n, "a scenario may sweep two things: two faults, or one fault and the towers")
		return own
	}
	p.Grid = &Grid{Fault: fault, Values: sweepOf(others, own), Own: own}
	if row := p.Source.Row; 0 < row && row <= len(p.Grid.Values) {
		return p.Grid.Values[row-1]
	}
	return own
}

// sweep reads the values of one.
func (p *parser) sweep(to *[]float64, read func(*float64) func(*node)) func(*node) {
	return func(n *node) {
		list(p, "sweep", to, read)(n)
		if len(*to) > maxSweep {
			p.Fail(n, "a sweep has at most %d values", maxSweep)
		}
	}
}

// parseRows checks every row before any runs.
func (s *Scenario) parseRows() error {
	if s.Grid == nil || s.Source.Row != 0 {
		return nil
	}
	for i, value := range s.Grid.Values {
		source := s.Source
		source.Row = i + 1
		row, err := Parse(source)
		if err != nil {
			return fmt.Errorf("with %s at %g: %w", s.Grid.Key(), value, err)
		}
		s.Grid.Rows = append(s.Grid.Rows, row)
	}
	return nil
}
