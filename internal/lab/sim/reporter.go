package sim

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/hlc"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/lab"
)

// reporter stands in for the SDK, which has goroutines and sockets. It makes the
// events of a tower whose clock is measured at its start, at each heartbeat and after each step.
type reporter struct {
	engine  *engine
	tower   int
	hlc     hlc.Clock
	encoder event.Encoder
	// next gathers what the next event will say.
	next event.Event
	// stepped is the sum of the clock's steps at the previous event.
	stepped time.Duration
	// measured holds for the open frame.
	measured event.Measurement
}

// halfWidth is how far either way a tower's bounds reach. Each heartbeat renews
// them, so they must allow for the drift of the longest wait for one.
func halfWidth(s *scenario.Scenario) time.Duration {
	var pause time.Duration
	for _, f := range s.Faults {
		if f.Kind == scenario.Pause {
			pause = max(pause, f.For)
		}
	}
	// The first comes latest: a pause may hold up both the tower's start and that heartbeat.
	wait := min(s.End()-s.Duration+s.Refresh+2*pause, s.End())
	return s.Clocks.Bounds + time.Duration(s.Clocks.Drift*float64(wait)) + 1
}

// labelError is the most by which the monitor's times can be wrong, if steps took no clock further than stepped.
func labelError(s *scenario.Scenario, stepped time.Duration) time.Duration {
	if s.Clocks.Bounds > 0 {
		return halfWidth(s)
	}
	return s.Clocks.Spread/2 + time.Duration(s.Clocks.Drift*float64(s.End())) + stepped + 1
}

func (r *reporter) Set(s lab.State) world.Stamp {
	e := r.engine
	e.Changes = append(e.Changes, measure.Change{At: e.now, Tower: r.tower, State: s})
	r.next.HasState, r.next.State = true, e.encode(s)
	r.Beat()
	return &event.Stamp{Stream: r.next.Stream, Seq: r.next.Seq, Full: true, Time: r.next.Time, HLC: r.next.HLC}
}

func (r *reporter) Receive(stamp world.Stamp) {
	s := stamp.(*event.Stamp)
	r.hlc.Observe(s.HLC)
	r.next.Received = append(slices.DeleteFunc(r.next.Received, func(old event.Stamp) bool { return old.Stream == s.Stream }), *s)
}

func (r *reporter) Beat() {
	e, ev := r.engine, &r.next
	s, clock := e.trial.Scenario, &e.trial.Clocks[r.tower]
	stepped := clock.Stepped(e.now)
	e.stepped = max(e.stepped, stepped.Abs())
	ev.Seq, ev.Time, ev.Step = ev.Seq+1, Origin+int64(clock.Read(e.now)), 0
	ev.HLC = r.hlc.Tick(ev.Time)
	if ev.Seq > 1 {
		ev.Step = int64(stepped - r.stepped)
	}
	measures := s.Clocks.Bounds > 0 && (ev.Seq == 1 || ev.Step != 0 || !ev.HasState)
	if r.encoder.Full() || measures && r.encoder.Len() > 0 {
		r.cut()
	}
	if measures {
		middle := clock.Read(e.now) - e.now + time.Duration(clock.Blur*float64(s.Clocks.Bounds))
		r.measured.N = 1
		r.measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: int64(middle - halfWidth(s)), Hi: int64(middle + halfWidth(s))}}
	}
	r.encoder.Add(ev)
	ev.HasState, ev.Received, r.stepped = false, ev.Received[:0], stepped
}

func (r *reporter) cut() {
	f := r.encoder.Cut(nil)
	f.Measured = r.measured
	r.engine.Frames = append(r.engine.Frames, f)
	r.encoder.Rekey()
}

// stop ends the incarnation, cleanly or by a crash.
func (r *reporter) stop(cleanly bool) {
	r.next.Last = cleanly
	r.Beat()
	r.cut()
}
