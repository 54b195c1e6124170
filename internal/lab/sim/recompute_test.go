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

// trace works out a run's figures as internal/lab/README.md defines them, by looking at all the
// towers at every moment. It shares no code with the measure package.
type trace struct {
	s       *scenario.Scenario
	moments []moment
	strikes []time.Duration
	// spared is the same run, a hold longer, with no fault beginning, and no tower coming back, after the given time.
	spared func(after time.Duration) *trace
}

// moment is how things stood from one change to the next.
type moment struct {
	from, to       time.Duration
	calm, violated bool
}

func strikesOf(run *schedule.Trial, record measure.Record) (strikes []time.Duration) {
	for _, o := range run.Outages() {
		if o.Kind == scenario.Crash || !o.Over {
			strikes = append(strikes, o.At)
		}
	}
	// Only the towers know which read was misled.
	for _, strike := range record.Strikes {
		if strike.Spell != 0 || slices.ContainsFunc(record.Changes, func(c measure.Change) bool { return c.At == strike.At }) {
			strikes = append(strikes, strike.At)
		}
	}
	return strikes
}

// spare also returns how many of the faults' starts and restarts it kept.
func spare(run *schedule.Trial, after time.Duration) (twin schedule.Trial, kept int) {
	twin = *run
	twin.Faults, twin.Scenario = nil, new(*run.Scenario)
	twin.Scenario.Duration += twin.Scenario.Hold
	for _, f := range run.Faults {
		if f.Start > after {
			break
		}
		if f.Kind == scenario.Crash && f.End > after {
			f.End = twin.Scenario.Duration
		} else if f.Kind == scenario.Crash {
			kept++
		}
		twin.Faults, kept = append(twin.Faults, f), kept+1
	}
	return twin, kept
}

func newTrace(t *testing.T, run *schedule.Trial, mode world.Mode, record measure.Record) *trace {
	t.Helper()
	s := run.Scenario
	x := &trace{s: s}
	x.strikes = strikesOf(run, record)
	twins := map[int]*trace{}
	x.spared = func(after time.Duration) *trace {
		twin, kept := spare(run, after)
		if twins[kept] == nil {
			twins[kept] = newTrace(t, &twin, mode, Record(&twin, mode).Record)
		}
		return twins[kept]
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

// legitimate reports whether the run, left alone from that time, stays calm for a hold.
func (x *trace) legitimate(from, _ time.Duration) bool {
	return !slices.ContainsFunc(x.spared(from).moments, func(m moment) bool { return !m.calm && m.to > from && m.from < from+x.s.Hold })
}

// seemsToLast is what the live engine goes by: the lull went on for a hold, or until a fault or the run's end.
func (x *trace) seemsToLast(from, to time.Duration) bool {
	return to-from >= x.s.Hold || to == x.s.Duration || x.within(x.strikes, from, to)
}

// wait is the time from start to the first lull that counts.
func (x *trace) wait(start time.Duration, counts func(from, to time.Duration) bool) measure.Value {
	since := start
	for i, m := range x.moments {
		if !m.calm {
			since = max(start, m.to)
		} else if last := i+1 == len(x.moments) || !x.moments[i+1].calm; last && since < m.to && counts(since, m.to) {
			return measure.Value{X: (since - start).Seconds() * 1000}
		}
	}
	return measure.Value{X: (since - start).Seconds() * 1000, Censored: true}
}

// figures returns each by its name.
func (x *trace) figures(record measure.Record) map[string]measure.Value {
	counts := x.legitimate
	if record.Replay == nil {
		counts = x.seemsToLast
	}
	converged := func(from, to time.Duration) bool { return from+x.s.Hold <= x.s.Duration && counts(from, to) }
	truth := map[string]measure.Value{"convergence": x.wait(0, converged), "violation": x.violated()}
	for kind := range scenario.Kinds {
		truth[kind.String()] = x.recovery(kind, record, counts, truth["convergence"].Censored)
	}
	return truth
}

func (x *trace) violated() (percent measure.Value) {
	for _, m := range x.moments {
		if m.violated {
			percent.X += 100 * (max(m.to, 0) - max(m.from, 0)).Seconds() / x.s.Duration.Seconds()
		}
	}
	return percent
}

func (x *trace) recovery(kind scenario.Kind, record measure.Record, counts func(from, to time.Duration) bool, restless bool) (mean measure.Value) {
	timed := 0.0
	for _, f := range record.FaultEnds {
		if f.Kind != kind || f.Over > x.s.Duration-x.s.Hold {
			continue
		}
		took, harmful := measure.Value{Censored: restless}, !f.Harmless && kind.Target() != "network"
		for _, strike := range record.Strikes {
			harmful = harmful || kind.Target() == "network" && strike.Spell == f.Spell
		}
		if harmful {
			took = x.wait(f.Over, counts)
		}
		timed, mean.X, mean.Censored = timed+1, mean.X+took.X, mean.Censored || took.Censored
	}
	mean.X /= max(timed, 1)
	return mean
}
