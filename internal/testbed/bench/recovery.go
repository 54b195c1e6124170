package bench

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	clockLeap   = 8 * time.Hour
	surgeFactor = 5
	// recoveryPatience is how long verdicts are awaited, so that a slow recovery is timed too.
	recoveryPatience = 3 * time.Minute
	// recoveryBuffer holds minutes of a hub's events. The default would fill in seconds.
	recoveryBuffer = 1 << 30
)

func (o *Options) recovers() bool { return strings.HasPrefix(o.Profile, "recovery") }

func (o *Options) patience() time.Duration {
	if o.recovers() {
		return recoveryPatience
	}
	return referee.Deadline
}

// allowedLate is how late a verdict may be after a fault. A backlog grows with the outage.
func (o *Options) allowedLate() time.Duration { return max(referee.Deadline, o.Outage/4) }

// fault is something to recover from. Its begin returns the way to end it.
type fault struct {
	name   string
	length time.Duration
	begin  func() (end func() error)
}

func (r *run) faults() map[string]fault {
	neighbours := r.load.Graph.Neighbours
	relay, hub := len(neighbours)/6, 0
	for tower := range neighbours {
		if len(neighbours[tower]) > len(neighbours[hub]) {
			hub = tower
		}
	}
	faults := map[string]fault{
		"down":  {"all nodes down", r.Outage, r.killAll},
		"relay": {"a relay cut off", r.Outage, func() func() error { return r.cutOff(relay) }},
		"clock": {"a clock 8 h ahead", r.Outage / 6, func() func() error { return r.leap(len(neighbours) / 4) }},
		"surge": {"five times the load", r.Outage / 3, r.surge},
	}
	if len(neighbours[hub]) > len(neighbours[relay]) {
		faults["hub"] = fault{"the hub cut off", r.Outage, func() func() error { return r.cutOff(hub) }}
	}
	return faults
}

func (r *run) killAll() (end func() error) {
	for _, node := range r.nodes.own.Nodes {
		node.Kill()
	}
	return func() error {
		for _, node := range r.nodes.own.Nodes {
			if err := node.Start(); err != nil {
				return err
			}
		}
		return nil
	}
}

// cutOff parts a tower from the nodes. It goes on talking to its neighbours.
func (r *run) cutOff(tower int) (end func() error) {
	mend := r.network.Cut(tower - tower%r.load.PerConnection)
	return func() error { mend(); return nil }
}

func (r *run) leap(tower int) (end func() error) {
	r.judged(func(j *referee.Referee) { j.Disturb(tower) })
	r.fleet.Step(tower, clockLeap)
	return func() error { r.fleet.Mend(tower); return nil }
}

func (r *run) surge() (end func() error) {
	r.fleet.SetPace(surgeFactor)
	return func() error { r.fleet.SetPace(1); return nil }
}

// busiest is the most changes a second that this machine's towers are scheduled to make.
func (p *plan) busiest() float64 {
	if p.recovers() && slices.Contains(p.Faults, "surge") {
		return surgeFactor * p.offered()
	}
	return p.offered()
}

// recoverFromFaults injects each fault once the monitor has recovered from the last.
func recoverFromFaults(ctx context.Context, r *run) error {
	faults := r.faults()
	for _, key := range r.Faults {
		f, applies := faults[key]
		if !applies {
			continue
		}
		if err := r.suffer(ctx, f); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) suffer(ctx context.Context, f fault) error {
	// A violation that began just before the fault is held up by it too.
	calm := r.Outage / 10
	r.begin(f.name)
	r.judged((*referee.Referee).Break)
	if err := ctxtime.Wait(ctx, calm); err != nil {
		return err
	}
	r.logf("Fault: %s, for %v", f.name, f.length)
	end := f.begin()
	if err := ctxtime.Wait(ctx, f.length); err != nil {
		return err
	}
	ended := towers.Now()
	r.judged(func(j *referee.Referee) { j.Mend(ended) })
	if err := end(); err != nil {
		return err
	}
	// The monitor has recovered once it has been current for a calm stretch.
	for current, now := ended, ended; now-current < int64(calm) && now-ended < int64(recoveryPatience); {
		if err := ctxtime.Wait(ctx, roundEvery); err != nil {
			return err
		}
		r.judged(func(j *referee.Referee) {
			now = j.Through()
			if j.Behind() > referee.Prompt {
				current = max(current, now)
			}
		})
	}
	return nil
}
