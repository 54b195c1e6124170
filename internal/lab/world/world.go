// Package world runs towers: their program, their messages, their locks and the
// faults that strike them. It is a step function with no clock, socket or
// goroutine, which both engines drive. The simulator holds all towers in one
// World and jumps from one due time to the next; each live process holds a World
// of its own towers and follows the real clock.
package world

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/lab"
)

// Mode is how towers coordinate their steps.
type Mode int

// The modes.
const (
	LockFree Mode = iota
	Locking
)

// Modes lists both.
var Modes = [2]Mode{LockFree, Locking}

func (m Mode) String() string { return [...]string{"lock-free", "locking"}[m] }

// Other is the mode that m is compared with.
func (m Mode) Other() Mode { return 1 - m }

// Stamp is an engine's stamp of one state, which travels with that state.
type Stamp any

// Monitor is one incarnation of a tower, as the monitor is told of it.
type Monitor interface {
	// Set reports the tower's new state.
	Set(lab.State) Stamp
	// Receive reports that the tower has learned of the state with this stamp.
	Receive(Stamp)
	// Beat says that the state still holds.
	Beat()
}

// Engine is what a World runs on.
type Engine interface {
	// Attach starts an incarnation of a tower.
	Attach(tower int) Monitor
	// Carry takes a message to the Accept of its World. It waits out its delay there,
	// where nothing that befalls its sender can hold it back.
	Carry(*Message)
	// Struck is told when a fault strikes. The start of a crash or pause is the engine's own to note.
	Struck(Strike)
	// Ended is told of a fault's end, once the towers have suffered all of it. The end
	// of a pause is the engine's own to note.
	Ended(FaultEnd)
}

// Strike is a moment from which a fault may be to blame for a conflict: it changed a
// state, stopped a process, or first lost or delayed a message.
type Strike struct {
	At time.Duration
	// Spell is the Seed of a network fault, and otherwise 0. Each World tells of it, and only the first counts.
	Spell uint64
}

// FaultEnd is the moment from which the recovery from a fault is timed.
type FaultEnd struct {
	Kind scenario.Kind
	// Spell is as in Strike. A network fault that never struck is harmless.
	Spell uint64
	// Harmless says that it led no tower astray, and so needs no recovery.
	Harmless bool
}

// Tally counts what happened in a run, up to its duration.
type Tally struct {
	// Steps repair a conflict, and Hops are of a tower's own accord.
	Steps, Hops int
	// Messages counts all that were sent, and LockMessages those of them for locks.
	Messages, LockMessages int
	// Transit is the total time that Arrivals messages took, refreshes left out.
	// Delayed is the part of it that faults added.
	Transit, Delayed time.Duration
	Arrivals         int
	// Downtime is how long crashes and pauses were to last, and Overrun how much longer the live engine took.
	Downtime, Overrun time.Duration
	// Rereads counts the waits for a fresh value that stale reads cost a lock holder.
	Rereads int
	// Delivered counts the faults that took effect.
	Delivered scenario.Counts
}

// Add adds the counts of o.
func (t *Tally) Add(o Tally) {
	t.Steps, t.Hops, t.Rereads = t.Steps+o.Steps, t.Hops+o.Hops, t.Rereads+o.Rereads
	t.Messages, t.LockMessages = t.Messages+o.Messages, t.LockMessages+o.LockMessages
	t.Transit, t.Arrivals = t.Transit+o.Transit, t.Arrivals+o.Arrivals
	t.Delayed, t.Downtime, t.Overrun = t.Delayed+o.Delayed, t.Downtime+o.Downtime, t.Overrun+o.Overrun
	for k, n := range o.Delivered {
		t.Delivered[k] += n
	}
}

// World is some or all of a run. Times are true times from the run's start.
type World struct {
	Tally Tally
	// Log, if it is set before any tower starts, learns why each one moves.
	Log *Log

	*scenario.Scenario
	trial  *schedule.Trial
	mode   Mode
	engine Engine
	now    time.Duration
	agenda agenda
	// towers is nil where a tower is elsewhere, or has crashed.
	towers  []*tower
	service *lockService
	// versions has that of each tower's last state, even if it has crashed.
	versions []int64
	// faults are those still to come, and weather all that affect the network.
	faults  []schedule.Fault
	weather []spell
	// memory is the greatest age of a stale read.
	memory time.Duration
}

// New returns a World with nothing in it yet, for a schedule at one rate.
func New(trial *schedule.Trial, mode Mode, engine Engine) *World {
	s := trial.Scenario
	w := &World{Scenario: s, trial: trial, mode: mode, engine: engine, towers: make([]*tower, len(s.Graph.Names)), faults: trial.Faults}
	w.versions = make([]int64, len(w.towers))
	for _, f := range trial.Faults {
		if f.Kind.Target() == "network" {
			w.weather = append(w.weather, spell{Fault: f})
		}
		if f.Kind == scenario.StaleRead {
			w.memory = max(w.memory, f.By)
		}
	}
	return w
}

// Start brings up a process's towers in their first states, which they hold
// until time 0. The process after the last that has towers is the lock service.
func (w *World) Start(now time.Duration, process int) {
	w.now = now
	if process == w.Processes() {
		w.service = newLockService(w)
	}
	for id, end := w.Towers(process); id < end; id++ {
		w.startTower(id, w.trial.Initial[id], w.trial.Seed)
	}
}

// Crash ends a process's towers.
func (w *World) Crash(process int) {
	first, end := w.Towers(process)
	clear(w.towers[first:end])
}

// Restart brings a crashed process's towers back in arbitrary states.
func (w *World) Restart(now time.Duration, crash schedule.Fault) {
	w.now = now
	for len(w.faults) > 0 && w.faults[0].Start < crash.End {
		w.faults = w.faults[1:] // it was not there for them
	}
	first, end := w.Towers(crash.Target)
	for id := first; id < end; id++ {
		w.startTower(id, schedule.Arbitrary(w.Scenario, id, crash.Seed), crash.Seed).broadcast(Hello)
	}
	w.engine.Struck(Strike{At: now})
	w.engine.Ended(FaultEnd{Kind: scenario.Crash})
}

// Pause holds back all that a process's towers would do from now until the given time.
func (w *World) Pause(process int, now, until time.Duration) {
	for id, end := w.Towers(process); id < end; id++ {
		w.towers[id].pausedUntil = until
		w.Log.hindered(id, Hindrance{ByFault, scenario.Pause, now, until, id})
	}
}

// Due is when Step next has something to do.
func (w *World) Due() time.Duration {
	due := time.Duration(math.MaxInt64)
	if len(w.agenda.tasks) > 0 {
		due = w.agenda.tasks[0].at
	}
	if len(w.faults) > 0 {
		due = min(due, w.faults[0].Start)
	}
	return due
}

// Step does the one thing that is due first. It must be due by now.
func (w *World) Step(now time.Duration) {
	w.now = now
	if len(w.faults) > 0 && w.faults[0].Start == w.Due() {
		f := &w.faults[0]
		w.faults = w.faults[1:]
		w.strike(f)
		return
	}
	next := w.agenda.pop()
	if next.tower == nil {
		next.do(w)
	} else {
		next.tower.run(next.act)
	}
}

// strike applies a fault. Crashes and pauses are for the engine to carry out.
func (w *World) strike(f *schedule.Fault) {
	switch target := f.Kind.Target(); {
	case target == "network" && w.service != nil:
		w.Tally.Delivered[f.Kind]++ // every World obeys it, and one counts it
		w.at(f.End, func(w *World) { w.engine.Ended(FaultEnd{Kind: f.Kind, Spell: f.Seed}) })
	case target == "tower" && w.towers[f.Target] != nil:
		t := w.towers[f.Target]
		t.run(func(t *tower) { t.suffer(f) })
	}
}

// count adds to a counter, unless the measured part of the run is over.
func (w *World) count(counter *int) {
	if w.now <= w.Duration {
		*counter++
	}
}

func exponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}
