package host

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// barFor is how long a crowded shard refuses new names that hold up other processes. It has by then been rid of
// those that had left, and only their next events can replace the last ones of those that stay.
const barFor = 15 * time.Second

// Ends says where each of a client's processes goes on after a request.
type Ends map[string]shard.Next

// Add notes the ends of a request's frames.
func (ends Ends) Add(frames []event.Frame) {
	for i := range frames {
		f := &frames[i]
		ends[f.Process] = shard.Next{Incarnation: f.Incarnation, Seq: lastSeq(f) + 1}
	}
}

// Stake is what a refused request means to a shard.
type Stake struct {
	// Holds says that some live process has all its part saved, and Awaits that the shard is full and waits for such a one.
	Holds, Awaits bool
	// Relents says that the shard has refused new names for long enough, and that the request has one.
	Relents bool
}

// StakeIn weighs a refused request.
func (g *Group) StakeIn(ends Ends) (s Stake) {
	s.Holds, s.Awaits = len(g.Machine.StandingAt(ends)) > 0, g.Machine.AwaitsAfter(ends)
	if now := int64(g.now()); g.Machine.Bars(ends) {
		g.barredAt.CompareAndSwap(0, now)
		since := g.barredAt.Load()
		s.Relents = since != 0 && time.Duration(now-since) >= barFor
	}
	return s
}

// HoldUp ends the silence of the processes whose part of a refused request is saved.
func (g *Group) HoldUp(ends Ends) {
	for _, process := range g.Machine.StandingAt(ends) {
		g.turnedAway.note(process, ends[process], g.now())
	}
}

// Overdraw is Save, whatever the disk budget says.
func (g *Group) Overdraw(ctx context.Context, frames []event.Frame, hear func(Rival)) error {
	err := g.save(ctx, frames, g.enqueue, hear)
	if err == nil {
		g.barredAt.Store(0)
	}
	return err
}
