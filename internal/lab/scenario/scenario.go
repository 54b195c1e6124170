// Package scenario reads the YAML file that describes a lab experiment.
package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/lab"
)

// Source is all that a scenario is made from, so that a replay or another host
// needs no other file.
type Source struct {
	Text string `json:"text"`
	// Edges are those of the topology file, if Text names one.
	Edges [][2]string `json:"edges,omitempty"`
	// Row, unless it is 0, picks one row of its Grid, counted from 1.
	Row int `json:"row,omitempty"`
}

// Scenario is a checked experiment. It never changes.
type Scenario struct {
	Source      Source
	Name        string
	ProgramName string
	Program     *Program
	// Rules has the monitor watch for the program's conflict on every edge.
	Rules *rules.Set
	Graph topology.Graph
	// PerProcess is how many towers share a process, and so crash and pause together.
	PerProcess int
	Trials     int
	// Duration is the length of a run, and Hold how long a legitimate state must
	// last if no fault ends it.
	Duration, Hold time.Duration
	// Reaction is the mean time from being enabled to acting, or to asking for the
	// lock. Refresh is how often a tower repeats its state to its neighbours.
	Reaction, Refresh time.Duration
	HopRate           float64
	Network           Network
	Locking           Locking
	Clocks            Clocks
	Faults            []Fault
	// Swept indexes the first fault with a sweep, or else the first with a rate, or is -1.
	// Rates are those that it takes, in rising order; with no such fault, just 0.
	Swept int
	Rates []float64
	// Grid is set if it also sweeps the towers, or a second fault.
	Grid *Grid
	// Skew is set if this is a skew study.
	Skew *SkewStudy
}

// Network is how messages travel when no fault is at work.
type Network struct {
	// Delay is the mean of a one-way delay that is half fixed and half exponential.
	// SlowShare of the messages take SlowDelay more, and Loss of them never arrive.
	Delay, SlowDelay time.Duration
	SlowShare, Loss  float64
}

// Locking times the locking mode.
type Locking struct{ Lease, Retry time.Duration }

// Clocks says how wrong the towers' clocks are, and how well they know it.
type Clocks struct {
	Epsilon time.Duration
	// Offsets are spread evenly over Spread, and rates within Drift either way.
	Spread time.Duration
	Drift  float64
	// Bounds is the half-width of a simulated tower's bounds, or 0 if it has none.
	Bounds time.Duration
}

// Kind is a kind of fault.
type Kind int

// The kinds of fault.
const (
	StaleRead Kind = iota
	Perturb
	ClockStep
	Crash
	Pause
	Delay
	Loss
	Partition
)

var kindNames = [...]string{"stale-read", "perturb", "clock-step", "crash", "pause", "delay", "loss", "partition"}

func (k Kind) String() string { return kindNames[k] }

// Kinds is how many there are.
const Kinds = Kind(len(kindNames))

// Counts holds a number of faults for each kind.
type Counts [Kinds]int

// Target is what a fault strikes: a tower, a process or the network.
func (k Kind) Target() string {
	switch k {
	case StaleRead, Perturb, ClockStep:
		return "tower"
	case Crash, Pause:
		return "process"
	default:
		return "network"
	}
}

// Fault describes a stream of faults of one kind.
type Fault struct {
	Kind Kind
	// Rate is the mean number a second on each target, between From and Until.
	Rate        float64
	From, Until time.Duration
	// At lists moments at which one random target is struck as well.
	At []time.Duration
	// For is how long it lasts. By is a read's age, a step or an added delay.
	For, By time.Duration
	// Share is that of the messages lost, or of the towers cut off.
	Share float64
}

// SkewStudy holds what a skew study sweeps.
type SkewStudy struct {
	// Each of Processes is true in a tick with chance Truth, and sends with chance Sends.
	Processes, Ticks int
	Tick             time.Duration
	Truth, Sends     float64
	// Epsilons and Delays are swept for the tower network.
	Epsilons, Delays []time.Duration
}

// Load reads the scenario file at path.
func Load(path string) (*Scenario, error) {
	text, err := yamlfile.Read(path)
	if err != nil {
		return nil, err
	}
	s, err := parse(Source{Text: string(text)}, filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse makes a scenario again from its source. It opens no file.
func Parse(source Source) (*Scenario, error) { return parse(source, "") }

// Processes is the number of processes that hold towers.
func (s *Scenario) Processes() int { return (len(s.Graph.Names) + s.PerProcess - 1) / s.PerProcess }

// Towers returns the half-open range of a process's towers.
func (s *Scenario) Towers(process int) (first, end int) {
	return min(process*s.PerProcess, len(s.Graph.Names)), min((process+1)*s.PerProcess, len(s.Graph.Names))
}

// Targets is how many things a kind of fault can strike.
func (s *Scenario) Targets(k Kind) int {
	return map[string]int{"tower": len(s.Graph.Names), "process": s.Processes(), "network": 1}[k.Target()]
}

// OwnRate is the rate that the scenario is about, among those that it sweeps.
func (s *Scenario) OwnRate() float64 {
	if s.Swept < 0 {
		return 0
	}
	return s.Faults[s.Swept].Rate
}

// TopRate is the highest rate that fault i takes.
func (s *Scenario) TopRate(i int) float64 {
	if i == s.Swept {
		return slices.Max(s.Rates)
	}
	return s.Faults[i].Rate
}

// End is when the towers stop. They run on past Duration so that, whatever their
// clocks say, the monitor's verdicts reach that far.
func (s *Scenario) End() time.Duration { return s.Duration + 2*max(s.Clocks.Epsilon, s.Clocks.Spread) }

// Encoder returns a function that gives a state as the monitor sees it.
func (s *Scenario) Encoder() func(lab.State) event.State {
	names := s.Program.Fields()
	var fields []event.Field
	for i, name := range names {
		fields = append(fields, event.Field{Name: name, Value: event.Value{Kind: event.Int, Bits: uint64(i)}})
	}
	// This sorts the fields, and each one's value then says where it came from.
	layout, _ := event.NewState(fields...)
	return func(state lab.State) event.State {
		values := make([]byte, 0, 8)
		for _, f := range fields {
			values = event.AppendValue(values, event.Value{Kind: event.Int, Bits: uint64(state[f.Bits])})
		}
		return event.State{Shape: layout.Shape, Values: values}
	}
}
