// Package sim runs a trial in virtual time, through the real detector. A run uses
// one goroutine and no clock, so the same schedule always gives the same result.
package sim

import (
	"time"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/lab"
)

// Origin is the Unix time, in nanoseconds, at which every simulated run starts.
const Origin = 1_800_000_000 * int64(time.Second)

// Recording is all that came of a run, before anything judges it.
type Recording struct {
	measure.Record
	// Frames are the towers' events.
	Frames []event.Frame
	// stepped is the furthest that steps, which add up, took any clock.
	stepped time.Duration
}

// engine implements world.Engine.
type engine struct {
	Recording
	trial  *schedule.Trial
	world  *world.World
	log    *world.Log
	now    time.Duration
	encode func(lab.State) event.State
	// outages are those still to come.
	outages []schedule.Outage
	// reporters is nil in a replay, which no monitor watches.
	reporters []*reporter
}

// Run plays a schedule at one rate, and measures it.
func Run(trial *schedule.Trial, mode world.Mode) (measure.Result, error) {
	return Record(trial, mode).Judge(trial.Scenario)
}

// Judge gives the events to the detector, and measures the run.
func (recording Recording) Judge(s *scenario.Scenario) (measure.Result, error) {
	observer := measure.NewObserver(s, Origin)
	if err := check.Frames(s.Rules, recording.Frames, observer.Take); err != nil {
		return measure.Result{}, err
	}
	margin := labelError(s, recording.stepped)
	return measure.Measure(observer, recording.Record, func(string) time.Duration { return margin })
}

// Record plays a schedule at one rate.
func Record(trial *schedule.Trial, mode world.Mode) Recording { return RecordWith(trial, mode, nil) }

// RecordWith is Record, and fills the log.
func RecordWith(trial *schedule.Trial, mode world.Mode, log *world.Log) Recording {
	s := trial.Scenario
	e := &engine{trial: trial, log: log, encode: s.Encoder(), reporters: make([]*reporter, len(s.Graph.Names))}
	e.start(mode)
	e.play(s.End())
	for _, r := range e.reporters {
		r.stop(true)
	}
	e.Tally.Add(e.world.Tally)
	e.Replay = (&replayer{trial: trial, mode: mode}).replay
	return e.Recording
}

func (e *engine) start(mode world.Mode) {
	s := e.trial.Scenario
	e.world, e.outages = world.New(e.trial, mode, e), e.trial.Outages()
	e.world.Log = e.log
	// The towers are up as long before the run as after it.
	e.now = s.Duration - s.End()
	for process := range s.Processes() + 1 {
		e.world.Start(e.now, process)
	}
}

// play is advance, with the crashes and pauses.
func (e *engine) play(to time.Duration) {
	for ; len(e.outages) > 0 && e.outages[0].At < to; e.outages = e.outages[1:] {
		e.advance(e.outages[0].At)
		e.apply(e.outages[0])
	}
	e.advance(to)
}

// advance does all that is due before the given time.
func (e *engine) advance(to time.Duration) {
	for e.now = e.world.Due(); e.now < to; e.now = e.world.Due() {
		e.world.Step(e.now)
	}
	e.now = to
}

func (e *engine) apply(o schedule.Outage) {
	if !o.Over {
		e.Delivered[o.Kind]++
		e.Struck(world.Strike{At: e.now})
	}
	switch {
	case o.Over && o.Kind == scenario.Crash:
		e.world.Restart(e.now, o.Fault)
	case o.Over:
		e.Ended(world.FaultEnd{Kind: o.Kind})
	case o.Kind == scenario.Pause:
		e.world.Pause(o.Target, e.now, o.End)
	default:
		e.world.Crash(o.Target)
		for tower, end := e.trial.Scenario.Towers(o.Target); tower < end; tower++ {
			if e.reporters != nil {
				e.reporters[tower].stop(false)
			}
			e.Changes = append(e.Changes, measure.Change{At: e.now, Tower: tower, Down: true})
		}
	}
}

func (e *engine) Carry(m *world.Message) { e.world.Accept(m) }

func (e *engine) Struck(s world.Strike) { e.Strikes = append(e.Strikes, s) }

func (e *engine) Ended(f world.FaultEnd) {
	e.FaultEnds = append(e.FaultEnds, measure.FaultEnd{FaultEnd: f, Over: e.now})
}

func (e *engine) Attach(tower int) world.Monitor {
	if e.reporters == nil {
		return unwatched{e, tower}
	}
	stream := event.Stream{Process: e.trial.Scenario.Graph.Names[tower], Incarnation: 1}
	if previous := e.reporters[tower]; previous != nil {
		stream.Incarnation = previous.next.Incarnation + 1
	}
	e.reporters[tower] = &reporter{engine: e, tower: tower, next: event.Event{Stream: stream}}
	return e.reporters[tower]
}
