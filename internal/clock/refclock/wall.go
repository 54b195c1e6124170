package refclock

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// wallsAgree is how near two wall clocks must be to vouch for each other.
const wallsAgree = int64(50 * time.Millisecond)

// wallTime is the cluster's wall time minus a node's own reference clock.
type wallTime struct {
	wall int64
	// doubt is how far out wall may be, while some reference's estimate has not settled.
	doubt int64
	// slip is how far wall moves from one probe to the next, while the node's own clock stands still or lags.
	slip int64
	// rivals lists the candidates for wall, while no majority stands behind it.
	rivals []int64
	// wall is as of the reference clock's reading at, and moves during slews. No rival may take it below floor.
	at    int64
	slews slews
	floor floor
	// floored says that it is on that floor now.
	floored bool
}

// wallAt is wall as it was, or will be, at another reading of the reference clock.
func (w *wallTime) wallAt(now int64) int64 { return w.wall + w.slews.gained(w.at, now) }

// medianWall counts a dead reference at its last known offset, so that it still
// outvotes a wrong clock. Until all three have been heard, the first one decides,
// and unless another agrees with it, all that were heard are returned as rivals.
func (c *Clock) medianWall() (w wallTime) {
	var walls, lows, highs []int64
	add := func(wall int64, r event.Range) {
		walls, lows, highs = append(walls, wall), append(lows, r.Lo), append(highs, r.Hi)
		w.doubt = max(w.doubt, r.Width())
	}
	for _, p := range c.peers {
		if p.own {
			add(c.epoch, event.Range{Lo: c.epoch, Hi: c.epoch})
		} else if p.ref != 0 {
			add(p.wall, p.walls)
		}
	}
	switch len(walls) {
	case 0:
		walls = append(walls, c.epoch)
	case MaxReferences:
		wall := median(walls)
		return wallTime{wall: wall, doubt: max(wall-median(lows), median(highs)-wall)}
	}
	w.wall = walls[0]
	if len(c.peers) > 1 && (len(walls) == 1 || abs(walls[0]-walls[1]) > wallsAgree) {
		w.rivals = walls
	}
	if len(w.rivals) > 1 && !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.own }) {
		// This node's clock is a third.
		if i := slices.IndexFunc(walls, func(wall int64) bool { return abs(wall-c.epoch) <= wallsAgree }); i >= 0 {
			w.wall, w.rivals = walls[i], nil
		}
	}
	return w
}

func median(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// readEpoch follows the node's own wall clock. Reference clocks drift against wall time, so a silent
// reference's wall clock is taken to keep pace with a live one's. Were that each node's own, a drifting
// node would count its clock twice, and the cluster's time would differ from node to node.
func (c *Clock) readEpoch(epoch, now int64) {
	c.epoch, c.readAt = epoch, max(c.readAt, now)
	for _, p := range c.peers {
		if p.ref == 0 || p.live(now) {
			p.pacer = pacer{}
			continue
		}
		if !p.pacer.chosen || p.pacer.peer != nil && !p.pacer.peer.live(now) {
			p.pacer = pacer{chosen: true, peer: c.nearestLive(p.wall, now)}
			p.pacer.wall = c.wallOf(p.pacer.peer)
		}
		slewed := c.wallOf(p.pacer.peer) - p.pacer.wall
		// Any more is a step.
		if p.pacer.wall += slewed; abs(slewed) <= int64(probeEvery/8) {
			p.wall, p.walls = p.wall+slewed, event.Range{Lo: p.walls.Lo + slewed, Hi: p.walls.Hi + slewed}
		}
		// With no other to follow, it looks again.
		p.pacer.chosen = p.pacer.peer != nil || c.nearestLive(p.wall, now) == nil
	}
}

// pacer is the reference whose wall clock a silent one follows, or nil for the node itself, and what that last read.
type pacer struct {
	chosen bool
	peer   *peer
	wall   int64
}

func (c *Clock) wallOf(p *peer) int64 {
	if p == nil || p.own {
		return c.epoch
	}
	return p.wall
}

// nearestLive returns the live reference whose wall clock is nearest to another, if any. A later one
// must be clearly nearer, so that all nodes choose alike among good ones.
func (c *Clock) nearestLive(wall, now int64) (nearest *peer) {
	const clearly = int64(500 * time.Microsecond)
	for _, p := range c.peers {
		if p.live(now) && (nearest == nil || abs(c.wallOf(p)-wall)+clearly < abs(c.wallOf(nearest)-wall)) {
			nearest = p
		}
	}
	return nearest
}

// latest is the most that the wall time may be. Among rivals that is
// the latest, so that a slow one makes no good clock seem ahead.
func (w *wallTime) latest() int64 {
	if w.rivals != nil {
		return slices.Max(w.rivals) + w.doubt
	}
	return w.wall + w.doubt
}

// earliest is the least that the wall time may be. One clock that nothing has checked says nothing.
func (w *wallTime) earliest() (_ int64, ok bool) {
	if w.rivals != nil {
		return slices.Min(w.rivals) - w.doubt, len(w.rivals) > 1
	}
	return w.wall - w.doubt, true
}

// staleness is how far out that puts wall for an event of some age.
func (w *wallTime) staleness(age int64) int64 { return w.slip * (2 + max(age, 0)/int64(probeEvery)) }

// place finishes the Wall of a frame that spans about from and to by the reference clock. Its first bound places its
// events in wall time, and so takes in all doubt about that time, and about where its reference stands.
func (w *wallTime) place(m *event.Measurement, doubt, from, to int64) {
	first := &m.Bounds[0]
	if w.rivals != nil {
		chosen := w.breakTie(m.Wall, first.Mid())
		if w.floor.known {
			chosen = max(chosen, m.Wall-w.wall+w.floor.wall)
		}
		m.Wall = chosen
	}
	// It is dated by the time as that then ran. Frames that share a Wall store more compactly.
	const datedAlike = 1 << 21
	then := w.slews.gained(w.at, (from+(to-from)/2)&^(datedAlike-1))
	if m.Carried() && !w.floored {
		// It may be the node's steady clock that has a wrong rate, and not the one that carried the measurement back.
		then /= 2
		doubt += abs(then)
	}
	m.Wall += then
	doubt = (doubt + w.doubt + abs(w.slews.gained(from, to))/2 + grain - 1) &^ (grain - 1)
	first.Lo, first.Hi = first.Lo-doubt, first.Hi+doubt
}

// breakTie lets the process's own clock choose among rival wall clocks. If none of two is near it, then it is
// wrong itself, and gets the earlier: labels in the future would hold up its verdicts until then. It stands in for a lone one.
// proposed is the Wall that w.wall gives, and own the one that corrects nothing.
func (w *wallTime) breakTie(proposed, own int64) int64 {
	best, distance := own, int64(time.Second)
	if len(w.rivals) > 1 {
		best = proposed - w.wall + slices.Min(w.rivals)
	}
	for _, rival := range w.rivals {
		wall := proposed - w.wall + rival
		if d := abs(wall - own); d < distance {
			best, distance = wall, d
		}
	}
	return best
}
