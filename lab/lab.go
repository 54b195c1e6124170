// Package lab is how a self-stabilizing program enters skewmon's fault lab.
//
// A Program is written once, as a guarded command on one tower's state and its
// view of its neighbours. The lab supplies the messages, the locks, the faults
// and the monitor, and runs it lock-free and locking, simulated and live.
// Register it, and call command.Main from package lab/command:
//
//	func main() {
//		lab.Register("mine", func(lab.Setup) (lab.Program, error) { return mine{}, nil })
//		command.Main()
//	}
package lab

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
)

// State is a tower's variables, in the order of Program.Fields.
type State [4]int32

// Tower is what one tower knows when it acts.
type Tower struct {
	// ID numbers the towers from 0. Neighbours holds the IDs of those next to it.
	ID         int
	Neighbours []int
	State      State
	// View holds what it believes each neighbour's state to be, which may be out
	// of date. A program must not keep or change it.
	View []State
	// Rand is seeded by the run. A program that uses no other source replays exactly.
	Rand *rand.Rand
}

// Program is a self-stabilizing algorithm. Its methods are called from many
// goroutines, so it must keep all that changes in State.
type Program interface {
	// Fields names the variables of State that are in use.
	Fields() []string
	// Conflict is a CEL condition on two neighbours' fields, as a.NAME and b.NAME.
	// The system has converged when it holds for no edge, either way round, and
	// no tower is enabled. See also Specified and Perpetual.
	Conflict() string
	// Arbitrary returns any state that the tower could be thrown into. It is given
	// only the tower's ID, Neighbours and Rand.
	Arbitrary(t *Tower) State
	// Enabled reports whether the tower has a step to take.
	Enabled(t *Tower) bool
	// Step returns the next state of a tower that is enabled.
	Step(t *Tower) State
}

// Hopper is a Program that also changes state of its own accord, as often as the
// scenario's hop_rate says.
type Hopper interface {
	Program
	// Hop returns another state that agrees with the tower's view.
	Hop(t *Tower) State
}

// Specified is a Program whose goal cannot be said of one edge at a time, such as
// that a set is maximal. The lab judges it on the true states, not by the monitor.
type Specified interface {
	Program
	// Legitimate reports whether the towers' states, by ID, meet the goal. It is asked
	// only while no edge is in conflict, and must not keep or change them.
	Legitimate(all []State) bool
}

// Perpetual is a Program whose towers go on stepping once it has converged, as in
// a token ring. It has not converged while no tower is enabled, and any other has not while one is.
type Perpetual interface {
	Program
	// KeepsMoving only marks the program, and is never called.
	KeepsMoving()
}

// Setup describes the experiment for which a program is made.
type Setup struct {
	Towers, MaxDegree int
	// Neighbours holds each tower's, by ID. A program must not change it.
	Neighbours [][]int
	// Option returns one of the scenario's options, or the fallback. A scenario
	// may give only those that the program asks for.
	Option func(name string, fallback int) int
}

var programs = map[string]func(Setup) (Program, error){}

// Register lets scenarios name a program. Call it from main or init.
func Register(name string, build func(Setup) (Program, error)) {
	if programs[name] != nil {
		panic("lab: the program " + name + " is registered twice")
	}
	programs[name] = build
}

// New makes the program that was registered under name.
func New(name string, setup Setup) (Program, error) {
	if programs[name] == nil {
		return nil, fmt.Errorf("there is no program %q; this binary has %q", name, slices.Sorted(maps.Keys(programs)))
	}
	return programs[name](setup)
}
