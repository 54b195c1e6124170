package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/lab"
)

// trace works out a run's figures as docs/lab.md defines them, by looking at all the
// towers at every moment. It shares no code with the measure package.
type trace struct {
	s       *scenario.Scenario
	moments []moment
	// strikes are those of crashes and of faults that changed a state, and hindered the others.
	strikes, hindered []time.Duration
	// spared is the same run with no pause or network fault striking after the given time.
	spared func(after time.Duration) *trace
}

// moment is how things stood from one change to the next.
type moment struct {
	from, to       time.Duration
	calm, violated bool
}

func strikesOf(run *schedule.Trial, record measure.Record) (strikes, hindered []time.Duration) {
	for _, o := range run.Outages() {
		if o.Kind == scenario.Crash {
			strikes = append(strikes, o.At)
		}
	}
	// Only the towers know which read was misled.
	for _, strike := range record.Strikes {
		if strike.Indirect {
			hindered = append(hindered, strike.At)
		} else if slices.ContainsFunc(record.Changes, func(c measure.Change) bool { return c.At == strike.At }) {
			strikes = append(strikes, strike.At)
		}
	}
	return strikes, hindered
}

func spare(run *schedule.Trial, record measure.Record, after time.Duration) schedule.Trial {
	twin := *run
	twin.Faults = nil
	for _, f := range run.Faults {
		early := slices.ContainsFunc(record.Strikes, func(s world.Strike) bool { return s.Spell == f.Seed && s.At <= after })
		if early || f.Kind.Target() != "network" && (f.Kind != scenario.Pause || f.Start <= after) {
			twin.Faults = append(twin.Faults, f)
		}
	}
	return twin
}

func newTrace(t *testing.T, run *schedule.Trial, mode world.Mode, record measure.Record) *trace {
	t.Helper()
	s := run.Scenario
	x := &trace{s: s}
	x.strikes, x.hindered = strikesOf(run, record)
	twins := map[int]*trace{len(run.Faults): x}
	x.spared = func(after time.Duration) *trace {
		twin := spare(run, record, after)
		if twins[len(twin.Faults)] == nil {
			twins[len(twin.Faults)] = newTrace(t, &twin, mode, Record(&twin, mode).Record)
		}
		return twins[len(twin.Faults)]
	}
	states, down := make([]lab.State, len(s.Graph.Names)), make([]bool, len(s.Graph.Names))
	conflicts, restless := map[[2]int]bool{}, false
	matcher, encode := s.Rules.Rules[0].NewMatcher(), s.Encoder()
	for i, c := range record.Changes {
		if down[c.Tower] = c.Down; !c.Down {
			states[c.Tower] = c.State
		}
		for _, n := range s.Graph.Neighbours[c.Tower] {
			if a, b := min(c.Tower, n), max(c.Tower, n); !down[a] && !down[b] {
				var err error
				if conflicts[[2]int{a, b}], err = matcher.Pair(encode(states[a]), encode(states[b])); err != nil {
					t.Fatal(err)
				}
			}
		}
		m := moment{from: c.At, to: s.Duration, calm: true}
		if i+1 < len(record.Changes) {
			m.to = min(m.to, record.Changes[i+1].At)
		}
		if m.from >= m.to {
			continue
		}
		for edge, conflict := range conflicts {
			m.calm, m.violated = m.calm && !conflict, m.violated || conflict && !down[edge[0]] && !down[edge[1]]
		}
		restless = m.calm && (moves(s, states, down, restless) != s.Program.KeepsMoving() || !s.Program.Legitimate(states))
		m.calm = m.calm && !restless
		x.moments = append(x.moments, m)
	}
	return x
}

// moves reports whether some tower has a step to take. At rest, those at or beside a crash are not asked.
func moves(s *scenario.Scenario, states []lab.State, down []bool, restless bool) bool {
	for id, neighbours := range s.Graph.Neighbours {
		tower, hindered := lab.Tower{ID: id, Neighbours: neighbours, State: states[id]}, down[id]
		for _, n := range neighbours {
			tower.View, hindered = append(tower.View, states[n]), hindered || down[n]
		}
		if (!hindered || restless || s.Program.KeepsMoving()) && s.Program.Enabled(&tower) {
			return true
		}
	}
	return false
}

func (x *trace) within(times []time.Duration, from, to time.Duration) bool {
	return slices.ContainsFunc(times, func(at time.Duration) bool { return from < at && at <= to && at < x.s.Duration })
}

func (x *trace) lasts(from, to time.Duration) bool {
	return to-from >= x.s.Hold || x.within(x.strikes, from, to)
}

func (x *trace) staysCalm(began, since time.Duration) bool {
	for _, m := range x.moments {
		if m.to > began && !m.calm {
			return x.lasts(since, m.from)
		}
	}
	return x.lasts(since, x.s.Duration)
}

// wait is the time from start to a legitimate state.
func (x *trace) wait(start time.Duration) measure.Value {
	since, began := start, time.Duration(0)
	for _, m := range x.moments {
		switch {
		case !m.calm && x.within(x.hindered, since, m.from) && x.spared(began).staysCalm(began, since):
			return measure.Value{X: (since - start).Seconds() * 1000}
		case !m.calm:
			since, began = max(start, m.to), max(0, m.to)
		case x.lasts(since, m.to):
			return measure.Value{X: (since - start).Seconds() * 1000}
		}
	}
	return measure.Value{X: (since - start).Seconds() * 1000, Censored: true}
}

func (x *trace) violated() (percent measure.Value) {
	for _, m := range x.moments {
		if m.violated {
			percent.X += 100 * (max(m.to, 0) - max(m.from, 0)).Seconds() / x.s.Duration.Seconds()
		}
	}
	return percent
}

func (x *trace) recovery(kind scenario.Kind, record measure.Record) (mean measure.Value) {
	timed := 0.0
	for _, f := range record.FaultEnds {
		if f.Kind != kind || f.Over > x.s.Duration-x.s.Hold {
			continue
		}
		took, harmful := x.wait(f.Over), !f.Harmless && kind.Target() != "network"
		for _, strike := range record.Strikes {
			harmful = harmful || kind.Target() == "network" && strike.Spell == f.Spell
		}
		if timed, mean.Censored = timed+1, mean.Censored || took.Censored; harmful {
			mean.X += took.X
		}
	}
	mean.X /= max(timed, 1)
	return mean
}
