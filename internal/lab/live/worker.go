package live

import (
	"cmp"
	"encoding/gob"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/lab"
	"github.com/skewmon/skewmon/sdk"
)

const (
	// burst is the most tasks, or datagrams, that are handled before the others get a turn.
	burst = 64
	// noteSize is how many changes and ends of faults make a note, so that none takes long to write.
	noteSize = 256
	// These descriptors come from the host. Standard output is the program's.
	notesFile, socketFile = 3, 4
)

// worker is one process of towers, or the lock service.
type worker struct {
	assignment
	scenario *scenario.Scenario
	notes    *gob.Encoder
	socket   *socket
	client   *sdk.Client
	// trial is the schedule that was last drawn.
	trial *schedule.Trial
}

// Work is the life of a worker. It takes its host's orders from standard input, until that ends.
func Work() error {
	runtime.GOMAXPROCS(2) // one for the towers and one for the SDK, as a machine has many workers
	w, orders := worker{notes: gob.NewEncoder(os.NewFile(notesFile, "notes"))}, gob.NewDecoder(os.Stdin)
	err := orders.Decode(&w.assignment)
	if err == nil {
		err = w.open()
	}
	for err == nil {
		var order Order
		if orders.Decode(&order) != nil {
			return nil //nolint:nilerr // the host has gone, which is how a worker is dismissed
		}
		err = w.play(order)
	}
	return w.notes.Encode(note{Failure: err.Error()})
}

func (w *worker) open() (err error) {
	if w.scenario, err = scenario.Parse(w.Source); err != nil {
		return err
	}
	if w.socket, err = inherit(os.NewFile(socketFile, "socket")); err != nil {
		return err
	}
	if w.client, err = sdk.Dial(w.Cluster, sdk.WithCredentials(w.Credentials)); err != nil {
		return err
	}
	return w.notes.Encode(note{})
}

// run is a worker during one run. It implements world.Engine.
type run struct {
	*worker
	Order
	schedule *schedule.Trial
	world    *world.World
	start    time.Time
	// record holds what the next note will say.
	record    measure.Record
	reporters []*reporter
	// successor is when the next crash ends, and bequeathed holds the messages that are due from then on.
	successor  time.Duration
	bequeathed []*world.Message
	failure    error
}

// instant turns Unix nanoseconds into a time that follows the monotonic clock.
func instant(ns int64) time.Time {
	now := time.Now()
	return now.Add(time.Duration(ns - now.UnixNano()))
}

func (r *run) now() time.Duration { return time.Since(r.start) }

func (w *worker) play(order Order) (err error) {
	defer scenario.CatchProgram(&err)
	if w.trial == nil || w.trial.Number != order.Trial {
		w.trial = schedule.New(w.scenario, w.Seed, order.Trial)
	}
	r := &run{worker: w, Order: order, schedule: w.trial.At(order.Rate), start: instant(order.Start)}
	w.socket.origin, w.socket.peers = order.Origin, order.Peers
	// Waking for the faults of other processes' towers would cost more than the work.
	r.schedule.Faults = slices.DeleteFunc(r.schedule.Faults, func(f schedule.Fault) bool {
		return f.Kind.Target() == "tower" && f.Target/w.scenario.PerProcess != w.Process
	})
	r.world = world.New(r.schedule, order.Mode, r)
	r.begin()
	if r.Resume == 0 {
		runtime.GC() // now, so that it does not fall on the start
	}
	for _, f := range r.schedule.OutagesOf(w.Process) {
		if r.Resume > 0 && f.End <= r.Resume {
			continue // an earlier worker suffered it
		}
		r.advance(f.Start)
		if err := r.halt(f); err != nil || f.Kind == scenario.Crash {
			return err // the host kills it as it waits for an order
		}
	}
	r.advance(w.scenario.End())
	var closing sync.WaitGroup
	failures := make([]error, len(r.reporters))
	for i, reporter := range r.reporters {
		closing.Go(func() { failures[i] = reporter.close() })
	}
	closing.Wait()
	if err := cmp.Or(r.failure, cmp.Or(failures...)); err != nil {
		return err
	}
	return r.note(true)
}

func (r *run) begin() {
	if r.Resume == 0 {
		r.world.Start(r.now(), r.Process)
	}
	r.successor = math.MaxInt64
	for _, f := range slices.Backward(r.schedule.OutagesOf(r.Process)) {
		switch {
		case f.Kind != scenario.Crash:
		case f.End > r.Resume:
			r.successor = f.End
		case f.End == r.Resume:
			for r.now() < f.End {
				r.receive(f.End - r.now()) // or what is lost anyway would fill the socket
			}
			r.world.Restart(r.sitOut(f), f)
		}
	}
}

// halt stops the towers for an outage, and tells the host to send its signal. A signal that came unannounced could
// fall between a step and its messages, which on sim are one, and a kill would lose the end of the true record.
func (r *run) halt(f schedule.Fault) error {
	if r.failure != nil {
		return r.failure
	}
	now := r.now()
	r.world.Tally.Delivered[f.Kind]++
	r.Struck(world.Strike{At: now})
	if f.Kind == scenario.Crash {
		for tower, end := r.scenario.Towers(r.Process); tower < end; tower++ {
			r.record.Changes = append(r.record.Changes, measure.Change{At: now, Tower: tower, Down: true})
		}
		for _, m := range r.bequeathed {
			r.Carry(m) // back into the socket, which outlives this process
		}
		r.socket.flush()
		return r.note(true)
	}
	if err := r.note(true); err != nil {
		return err
	}
	r.world.Pause(r.Process, f.Start, r.sitOut(f))
	r.Ended(world.FaultEnd{Kind: f.Kind})
	return nil
}

// sitOut waits for the end of an outage, and returns when that really came.
func (r *run) sitOut(f schedule.Fault) time.Duration {
	time.Sleep(f.End - r.now())
	now := r.now()
	r.world.Tally.Add(world.Tally{Downtime: f.End - f.Start, Overrun: now - f.End})
	return now
}

// advance runs the towers until the given time.
func (r *run) advance(to time.Duration) {
	for r.failure == nil && r.now() < to {
		r.turn(to)
	}
	r.socket.flush() // a restart has sent messages, even if it left no time for a turn
}

// turn does what is due before limit, and then waits for a message or for the next thing due.
func (r *run) turn(limit time.Duration) {
	for i := 0; i < burst && r.world.Due() < min(r.now(), limit); i++ {
		r.world.Step(r.now())
	}
	r.socket.flush()
	if len(r.record.Changes)+len(r.record.FaultEnds) >= noteSize {
		r.failure = cmp.Or(r.failure, r.note(false))
	}
	r.receive(min(r.world.Due(), limit) - r.now())
}

// receive takes the messages that have come, and waits up to patience for the first.
func (r *run) receive(patience time.Duration) {
	for range burst {
		messages, arrived := r.socket.receive(patience, len(r.scenario.Graph.Names))
		if patience = 0; !arrived {
			break
		}
		for _, m := range messages {
			if m.Due >= r.successor {
				r.bequeathed = append(r.bequeathed, m)
			} else if m.Due >= r.Resume { // any sooner, and it found the towers down
				r.world.Accept(m)
			}
		}
	}
}

func (r *run) note(halted bool) error {
	r.record.Tally = r.world.Tally
	err := r.notes.Encode(note{Outcome: r.record, Halted: halted})
	r.world.Tally, r.record = world.Tally{}, measure.Record{}
	return err
}

func (r *run) Struck(s world.Strike) { r.record.Strikes = append(r.record.Strikes, s) }

func (r *run) Ended(f world.FaultEnd) {
	r.record.FaultEnds = append(r.record.FaultEnds, measure.FaultEnd{FaultEnd: f, Over: r.now()})
}

func (r *run) Carry(m *world.Message) {
	process := r.scenario.Processes()
	if m.To < len(r.scenario.Graph.Names) {
		process = m.To / r.scenario.PerProcess
	}
	r.socket.send(process, m)
}

func (r *run) Attach(tower int) world.Monitor {
	clock := &r.schedule.Clocks[tower]
	p, err := r.client.Process(r.scenario.Graph.Names[tower], sdk.WithIncarnation(uint64(r.Origin)+uint64(r.Resume)),
		sdk.WithClock(func() (wall, monotonic int64) {
			now := r.now()
			return r.Origin + int64(clock.Read(now)), int64(now + clock.Drifted(now))
		}))
	if err != nil {
		panic(err) // the names were checked, and the client is never closed
	}
	r.reporters = append(r.reporters, &reporter{run: r, tower: tower, process: p, names: r.scenario.Program.Fields()})
	return r.reporters[len(r.reporters)-1]
}

// reporter implements world.Monitor on the SDK.
type reporter struct {
	run     *run
	tower   int
	process *sdk.Process
	names   []string
	state   []sdk.Field
}

func (r *reporter) Set(s lab.State) world.Stamp {
	r.state = r.state[:0]
	for i, name := range r.names {
		r.state = append(r.state, sdk.Int(name, int64(s[i])))
	}
	called := r.run.now()
	// A refusal ends the run, as its gap would pass for a crash.
	r.run.failure = cmp.Or(r.run.failure, r.process.Set(r.state...))
	// The state began when the SDK read the clock, a little while ago.
	began, now := time.Duration(r.process.Status().StateTime-r.run.Origin), r.run.now()
	if clock := &r.run.schedule.Clocks[r.tower]; clock.Stepped(now) == clock.Stepped(called) {
		now = max(called, now-(clock.Read(now)-began))
	}
	r.run.record.Changes = append(r.run.record.Changes, measure.Change{At: now, Tower: r.tower, State: s})
	stamp, _ := r.process.Stamp().MarshalBinary() // it never fails
	return string(stamp)
}

func (r *reporter) Receive(s world.Stamp) {
	var stamp sdk.Stamp
	if stamp.UnmarshalBinary([]byte(s.(string))) == nil {
		r.process.Receive(stamp)
	}
}

// Beat has nothing to do, as the SDK sends heartbeats.
func (*reporter) Beat() {}

// close first repeats the state. A violation is reported only as it begins, so
// one that is still open would leave its predicate silent, and the engine unable
// to tell that from verdicts yet to come.
func (r *reporter) close() error {
	_ = r.process.Set(r.state...)
	return r.process.Close()
}
