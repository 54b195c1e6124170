package refclock

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The cluster's time never falls. It is the median of the references' wall clocks, or else the median of their
// floors, if that is later. A floor is the cluster's time as one reference last had it, running on a little slowly.
// So the time waits for wall clocks that were set back, and no one node can hold it up or push it on.

const (
	// leastSlew is how far the wall clocks must be below the floor to be waited for. Less is the noise of probes.
	leastSlew = int64(time.Millisecond)
	// longestUnsaved is how far the cluster's time may have run past its last saved reading.
	longestUnsaved = int64(time.Second)
)

// floor is the least that the cluster's time may be, minus a node's reference clock. It was wall when that read at.
type floor struct {
	wall, at int64
	known    bool
}

func (f floor) by(now int64) int64 { return f.wall - (now-f.at)/event.SlewParts }

// medianFloor counts a dead reference's too. Of two it takes the earlier, so that one bad steady clock moves nothing.
func (c *Clock) medianFloor(now int64) floor {
	var walls []int64
	for _, p := range c.peers {
		if p.floor.known {
			walls = append(walls, p.floor.by(now))
		}
	}
	if walls == nil {
		return floor{}
	}
	slices.Sort(walls)
	return floor{walls[(len(walls)-1)/2], now, true}
}

// clusterTime returns the cluster's time as of c.readAt, and keeps c.slews and the node's own floor up with it.
func (c *Clock) clusterTime() wallTime {
	w, now := c.medianWall(), c.readAt
	w.floor = c.medianFloor(now)
	if w.floor.known {
		c.floored = w.raise(c.floored)
	}
	c.slews.note(now, w.wall, c.drift)
	w.at, w.slews, w.floored = now, c.slews.all, c.floored
	if own := c.ownPeer(); own != nil && c.resumed {
		least := c.reached - now
		if wall, ok := w.earliest(); ok {
			least = max(least, wall)
		}
		if w.floor.known {
			least = max(least, w.floor.wall)
		}
		own.floor = floor{least, now, true}
	}
	return w
}

// raise keeps w from falling below its floor, and reports whether it is now on that. was is the last answer.
func (w *wallTime) raise(was bool) (floored bool) {
	// Among rivals, only the latest says when the floor is no longer needed.
	ahead := w.floor.wall - (w.latest() - w.doubt)
	if floored = ahead > leastSlew || was && ahead > 0; floored {
		w.wall, w.rivals = w.floor.wall, nil
	} else if w.rivals != nil {
		w.wall = max(w.wall, w.floor.wall)
	}
	return floored
}

func (c *Clock) ownPeer() *peer {
	if i := slices.IndexFunc(c.peers, func(p *peer) bool { return p.own }); i >= 0 {
		return c.peers[i]
	}
	return nil
}

// Resume takes a saved reading of the cluster's time, or 0 if there is none.
func (c *Clock) Resume(saved int64) {
	v := c.awaitView(informWithin, func(v *View) bool { return v.heardMost })
	now := v.source.monotonic(socktime.Now())
	wall, ok := v.earliest()
	if !ok {
		wall = v.wall
	}
	var from int64
	if fell := saved - (now + wall); fell > 0 {
		from = saved + min(fell, longestUnsaved)
	}
	c.update(func() { c.resumed, c.reached = true, max(c.reached, from) })
}

// Unreached returns a saved time that the cluster's is still short of, or 0. The references must be told to Reach it.
func (c *Clock) Unreached() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.readAt+c.View().latest() >= c.reached {
		return 0
	}
	return c.reached
}

// Reach says that the cluster's time must be at least so late. The view is not Informed until it is.
func (c *Clock) Reach(time int64) { c.update(func() { c.reached = max(c.reached, time) }) }

// Ahead returns the cluster's time minus the live references' wall clocks, or 0 if that is less than a step.
func (c *Clock) Ahead() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	var leads []int64
	for _, p := range c.peers {
		if p.live(c.readAt) {
			leads = append(leads, -c.wallOffset(p))
		}
	}
	if leads == nil {
		return 0
	}
	// Of two clocks, both must differ the same way.
	slices.Sort(leads)
	lead := min(max(0, leads[(len(leads)-1)/2]), leads[len(leads)/2])
	if abs(lead) <= leastStep {
		return 0
	}
	return time.Duration(lead)
}

// wallOffset is a reference's wall clock, steps and all, minus the cluster's time.
func (c *Clock) wallOffset(p *peer) int64 {
	if p.own {
		return c.epoch + c.steps.ignored - c.View().wall
	}
	return p.wall + p.ignored - c.View().wall
}
