// Package schedule draws everything that chance does to a trial, before it runs:
// the first states, the clocks and the faults. A schedule depends only on the
// scenario, the seed and the trial's number, so both modes, both engines and
// every process of a live run work out the same one.
package schedule

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/lab"
)

// Fault is one scheduled fault.
type Fault struct {
	// Fault is its description, and so gives its kind and size.
	*scenario.Fault
	// Start and End bound it. They are equal for a fault that takes no time.
	Start, End time.Duration
	// Target is a tower, a process, or the first tower that a partition cuts off.
	Target int
	// Seed draws the arbitrary states that it leaves behind.
	Seed uint64
	// MinRate is the lowest of the scenario's rates at which it happens. A higher
	// rate only adds faults, so that runs at different rates differ by no more.
	MinRate float64
}

// Clock is how wrong one tower's clock is.
type Clock struct {
	Offset time.Duration
	Drift  float64
	// Blur, from -1 to 1, is where in its bounds the true offset lies.
	Blur float64
	// steps are its ClockStep faults.
	steps []Fault
}

// Drifted is how far the clock, and its monotonic twin, have drifted by time t.
func (c *Clock) Drifted(t time.Duration) time.Duration { return time.Duration(c.Drift * float64(t)) }

// Stepped is the sum of the steps in force at time t.
func (c *Clock) Stepped(t time.Duration) (sum time.Duration) {
	for _, f := range c.steps {
		if f.Start <= t && t < f.End {
			sum += f.By
		}
	}
	return sum
}

// Read is what the clock shows at true time t.
func (c *Clock) Read(t time.Duration) time.Duration {
	return t + c.Offset + c.Drifted(t) + c.Stepped(t)
}

// Trial is the schedule of one trial.
type Trial struct {
	Scenario *scenario.Scenario
	Number   int
	// Seed drives the chances that depend on what the towers do, such as each
	// message's delay.
	Seed    uint64
	Initial []lab.State
	Clocks  []Clock
	// Faults are in order of their start.
	Faults []Fault
	// skipped counts the faults that At left out because they could not be delivered.
	skipped scenario.Counts
}

// New draws trial number, with the faults of the scenario's highest rate.
func New(s *scenario.Scenario, seed uint64, number int) *Trial {
	// Each use has its own stream, so that adding a fault changes no other.
	stream := func(use int) *rand.Rand { return Random(seed, uint64(number)<<20|uint64(use)) }
	t := &Trial{Scenario: s, Number: number, Seed: stream(0).Uint64()}
	states, clocks := stream(1).Uint64(), stream(2)
	for tower := range s.Graph.Names {
		t.Initial = append(t.Initial, Arbitrary(s, tower, states))
		t.Clocks = append(t.Clocks, Clock{
			Offset: time.Duration((clocks.Float64() - 0.5) * float64(s.Clocks.Spread)),
			Drift:  (2*clocks.Float64() - 1) * s.Clocks.Drift, Blur: 2*clocks.Float64() - 1,
		})
	}
	for i := range s.Faults {
		t.draw(i, stream(3+i))
	}
	slices.SortStableFunc(t.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	return t
}

// Random returns one of a seed's independent streams.
func Random(seed, stream uint64) *rand.Rand { return rand.New(Source(seed, stream)) }

// Source returns the generator of that stream.
func Source(seed, stream uint64) *rand.PCG {
	// PCG streams with near seeds start alike, so both halves are scrambled first.
	scramble := rand.NewPCG(seed, stream)
	scramble.Uint64()
	return rand.NewPCG(scramble.Uint64(), scramble.Uint64())
}

// Arbitrary returns the state into which a seed throws a tower.
func Arbitrary(s *scenario.Scenario, tower int, seed uint64) lab.State {
	return s.Program.Arbitrary(&lab.Tower{ID: tower, Neighbours: s.Graph.Neighbours[tower], Rand: Random(seed, uint64(tower))})
}

func (t *Trial) draw(i int, random *rand.Rand) {
	s, spec := t.Scenario, &t.Scenario.Faults[i]
	targets := s.Targets(spec.Kind)
	add := func(at time.Duration, minRate float64) {
		f := Fault{Fault: spec, Start: at, End: min(at+spec.For, s.Duration), Target: random.IntN(targets), Seed: random.Uint64(), MinRate: minRate}
		if spec.Kind == scenario.Partition {
			f.Target = random.IntN(len(s.Graph.Names))
		}
		t.Faults = append(t.Faults, f)
	}
	for _, at := range spec.At {
		add(at, s.Rates[0])
	}
	top := s.TopRate(i)
	for at := spec.From.Seconds(); top > 0; {
		if at += random.ExpFloat64() / (top * float64(targets)); at >= spec.Until.Seconds() {
			break
		}
		level := 0
		if i == s.Swept {
			level, _ = slices.BinarySearch(s.Rates, (1-random.Float64())*top)
		}
		add(time.Duration(at*1e6)*time.Microsecond, s.Rates[level])
	}
}

// At returns the schedule of the runs at one of the scenario's rates. A crash or
// pause that finds its process still down or paused is planned, but never delivered.
func (t *Trial) At(rate float64) *Trial {
	run := *t
	run.Faults, run.Clocks = nil, slices.Clone(t.Clocks)
	upAgain := map[int]time.Duration{}
	for _, f := range t.Faults {
		if f.MinRate > rate {
			continue
		}
		if f.Kind.Target() == "process" {
			if up, was := upAgain[f.Target]; was && f.Start <= up {
				run.skipped[f.Kind]++
				continue
			}
			upAgain[f.Target] = f.End
		}
		if f.Kind == scenario.ClockStep {
			run.Clocks[f.Target].steps = append(run.Clocks[f.Target].steps, f)
		}
		run.Faults = append(run.Faults, f)
	}
	return &run
}

// Cuts reports whether a partition separates the tower from the rest. Whatever is
// not a tower, such as the lock service, is with the rest.
func (f *Fault) Cuts(tower, towers int) bool {
	return tower < towers && float64((tower-f.Target+towers)%towers) < f.Share*float64(towers)
}

// Outage is the start or the end of a crash or a pause.
type Outage struct {
	Fault
	At   time.Duration
	Over bool
}

// Outages lists, in order, what an engine must do to processes.
func (t *Trial) Outages() (outages []Outage) {
	for _, f := range t.Faults {
		if f.Kind.Target() == "process" {
			outages = append(outages, Outage{f, f.Start, false}, Outage{f, f.End, true})
		}
	}
	slices.SortStableFunc(outages, func(a, b Outage) int { return cmp.Compare(a.At, b.At) })
	return outages
}

// OutagesOf lists one process's crashes and pauses, in order.
func (t *Trial) OutagesOf(process int) (faults []Fault) {
	for _, f := range t.Faults {
		if f.Target == process && f.Kind.Target() == "process" {
			faults = append(faults, f)
		}
	}
	return faults
}

// Planned counts the faults.
func (t *Trial) Planned() scenario.Counts {
	counts := t.skipped
	for _, f := range t.Faults {
		counts[f.Kind]++
	}
	return counts
}
