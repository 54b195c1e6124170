// Command ownprogram is skewmon with one more lab program. It uses only public
// packages, so it builds in any module:
//
//	go run . lab run scenario.yaml --out runs/power
package main

import (
	"github.com/skewmon/skewmon/lab"
	"github.com/skewmon/skewmon/lab/command"
)

// power keeps a tower from drowning out its neighbours: none may transmit more
// than one level above another.
type power struct{ levels int32 }

func (power) Fields() []string { return []string{"level"} }
func (power) Conflict() string { return "a.level > b.level + 1" }

func (p power) Arbitrary(t *lab.Tower) lab.State { return lab.State{t.Rand.Int32N(p.levels)} }
func (p power) Enabled(t *lab.Tower) bool        { return p.Step(t) != t.State }

func (power) Step(t *lab.Tower) lab.State {
	level := t.State[0]
	for _, neighbour := range t.View {
		level = min(level, neighbour[0]+1)
	}
	return lab.State{level}
}

func main() {
	lab.Register("power", func(s lab.Setup) (lab.Program, error) {
		return power{levels: int32(max(s.Option("levels", 20), 1))}, nil
	})
	command.Main()
}
