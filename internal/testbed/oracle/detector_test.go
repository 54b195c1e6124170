package oracle_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// delivery says how saved events reach the detector.
type delivery struct {
	seed uint64
	// batch is the mean number of events in a frame.
	batch int
	// burst is the mean number of frames that one process delivers in a row,
	// whatever the others have sent. With 0, frames arrive in true order.
	burst int
	// tick is the time that passes after each frame.
	tick time.Duration
	// restore is the chance of a checkpoint and restore after each frame.
	restore float64
	// live says that the detector cannot tell whether a process that has ended will return.
	live bool
	// impatience is the chance, after each frame, of giving up on a process that has ended.
	impatience float64
	// unexpected says that the processes are given up on before they begin.
	unexpected bool
	// count, if set, is the only rule.
	count *oracle.Count
	// lasting, if set, gives every rule a `for`.
	lasting *oracle.Lasting
}

// late reports whether so much time may pass that a wait for a relay runs out.
func (d delivery) late() bool { return d.tick > 100*time.Microsecond }

// frames cuts the saved events into frames, in their order of arrival.
func (d delivery) frames(x *oracle.Execution) []event.Frame {
	type open struct {
		event.Encoder
		stream   event.Stream
		measured event.Measurement
	}
	rng := rand.New(rand.NewPCG(d.seed, 2))
	var frames []event.Frame
	var all []*open
	cut := func(o *open) {
		if o.Len() > 0 {
			f := o.Cut(nil)
			f.Measured = o.measured
			f.Measured.Sequel = sequel(x, &f)
			frames = append(frames, f)
		}
	}
	current := map[string]*open{}
	for _, e := range x.Events {
		if !e.Saved {
			continue
		}
		o := current[e.Process]
		if o != nil && (o.stream != e.Stream || o.measured != e.Measured || e.Step != 0 || o.Full()) {
			cut(o)
		}
		if o == nil || o.stream != e.Stream {
			o = &open{stream: e.Stream}
			current[e.Process], all = o, append(all, o)
		}
		o.measured = e.Measured
		if o.Add(&e.Event); rng.IntN(d.batch) == 0 {
			cut(o)
		}
	}
	for _, o := range all {
		cut(o)
	}
	if x.Churn && d.live {
		return delayReturns(frames, x.Events[x.Processes-1].Process, rng)
	}
	if d.burst == 0 {
		return frames
	}
	return interleave(frames, d.burst, rng)
}

// sequel is what an export says of the rest of a frame's arrival.
func sequel(x *oracle.Execution, f *event.Frame) (reading int64) {
	if f.Measured.N > 0 || f.Measured.Arrived == 0 {
		return 0
	}
	for _, e := range x.Events {
		if e.Saved && e.Stream == f.Stream && e.Seq >= f.Seq+uint64(f.Count) && e.Measured == f.Measured {
			reading = max(reading, e.Time)
		}
	}
	return reading
}

// interleave reorders frames, keeping only the order within each process.
func interleave(frames []event.Frame, burst int, rng *rand.Rand) []event.Frame {
	var mixed []event.Frame
	for len(frames) > 0 {
		process, left := frames[rng.IntN(len(frames))].Process, 1+rng.IntN(2*burst)
		frames = slices.DeleteFunc(frames, func(f event.Frame) bool {
			if f.Process != process || left == 0 {
				return false
			}
			mixed, left = append(mixed, f), left-1
			return true
		})
	}
	return mixed
}

// delayReturns keeps the true order, but holds up each new incarnation and the relay. So the
// detector goes past a process's end, and is often waiting there when the process returns.
func delayReturns(frames []event.Frame, relay string, rng *rand.Rand) []event.Frame {
	const most = 40
	slots, due := make([][]event.Frame, len(frames)+most), map[string]int{}
	for i, f := range frames {
		if f.Seq == 1 || f.Process == relay {
			i += rng.IntN(most)
		}
		i = max(i, due[f.Process])
		slots[i], due[f.Process] = append(slots[i], f), i
	}
	return slices.Concat(slots...)
}

// keep copies a verdict that is valid only during a call.
func keep(v *verdict.Verdict) verdict.Verdict {
	kept := *v
	kept.Intervals = slices.Clone(v.Intervals)
	for i := range kept.Intervals {
		kept.Intervals[i].State = kept.Intervals[i].State.Clone()
	}
	return kept
}

// detect runs the real detector over the execution and returns all it publishes.
func (d delivery) detect(x *oracle.Execution) (verdicts []verdict.Verdict, err error) {
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("panic: %v", r)
		}
	}()
	rulesOf := x.RulesOf
	if d.count != nil {
		rulesOf = func(era oracle.Era) []byte { return d.count.RulesOf(x, era) }
	}
	set, err := rules.Parse(d.lasting.Rewrite(rulesOf(x.Eras[0])), "")
	if err != nil {
		return nil, err
	}
	history := &track.MemoryHistory{}
	config := detect.Config{Rules: set, History: history, Trace: !d.live, Emit: func(v *verdict.Verdict) {
		verdicts = append(verdicts, keep(v))
	}}
	detector := detect.New(config)
	for _, era := range x.Eras[1:] {
		if config.Rules, err = rules.Parse(d.lasting.Rewrite(rulesOf(era)), ""); err != nil {
			return nil, err
		}
		detector.SetRules(config.Rules, era.Since)
	}
	rng, mood := rand.New(rand.NewPCG(d.seed, 3)), rand.New(rand.NewPCG(d.seed, 5))
	for i := 0; d.unexpected && i < x.Processes; i++ {
		detector.GiveUp(x.Events[i].Process, 0)
	}
	var ended []string
	for _, f := range d.frames(x) {
		result := detector.Add(&f)
		if result.Status != track.Saved {
			return nil, fmt.Errorf("frame %v seq %d: status %v: %w", f.Stream, f.Seq, result.Status, result.Err)
		}
		history.Record(f, result)
		if info, _ := detector.Process(f.Process); info.Sealed {
			ended = append(ended, f.Process)
		}
		ended = slices.DeleteFunc(ended, func(process string) bool {
			if info, _ := detector.Process(process); !info.Sealed {
				return true
			}
			if mood.Float64() < d.impatience {
				detector.GiveUp(process, 0)
			}
			return false
		})
		if _, err := detector.Step(); err != nil {
			return nil, err
		}
		if d.tick > 0 {
			detector.Tick(d.tick)
		}
		if rng.Float64() < d.restore {
			if detector, err = detect.Restore(config, detector.Checkpoint(nil)); err != nil {
				return nil, err
			}
		}
	}
	err = detector.Finish()
	return verdicts, err
}
