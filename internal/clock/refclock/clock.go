package refclock

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/event"
)

// MaxReferences is how many nodes serve as references.
const MaxReferences = event.MaxBounds - 1

// benchFor is how long a peer goes unused if its clock lags ours, or keeps gaining on it.
const benchFor = int64(500 * time.Millisecond)

// informWithin is how long a node that has just started waits to hear the references.
const informWithin = int64(2 * time.Second)

// Config describes a node's Clock.
type Config struct {
	// Self is the node's address, as SetReferences would name it.
	Self string
	// Source injects faults into the node's clocks. It may be nil.
	Source *Source
	// Dial opens a connection that the node at addr hands to its ServeProbes.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// Clock is a node's own reference clock, and its bounds on the others.
// It is safe for concurrent use.
type Clock struct {
	cfg       Config
	source    Source
	startedAt int64
	view      atomic.Pointer[View]

	mu      sync.Mutex
	ref     uint64
	drift   Drift
	epsilon int64
	// epoch is the node's wall clock minus its reference clock.
	epoch  int64
	wokeAt int64
	// peers are the reference nodes, this one too if it is among them.
	peers []*peer
}

// peer is what is known of one reference node. Its ref is 0 until it answers.
type peer struct {
	addr string
	reference
	epoch    int64
	distance Distance
	// It is not used until a probe that left after benchedUntil is answered.
	benchedUntil, disagreedAt int64
	// doubted counts the first probes that were set aside.
	doubted int
}

// maxDoubted is how many first probes may be set aside. After those, the network is slow.
const maxDoubted = 10

// doubts sets aside a first probe that is wide, and rules out the guess at the offset.
// Its middle would then set the wall time, though it may have waited out a stall.
func (p *peer) doubts(x exchange, guess, fine int64) bool {
	o := newOffset(x)
	if p.doubted == maxDoubted || o.hi-o.lo <= fine || max(o.lo-guess, guess-o.hi) < (o.hi-o.lo)/2 {
		return false
	}
	p.doubted++
	return true
}

func (p *peer) usable() bool { return p.ref != 0 && p.heardAt >= p.benchedUntil }

// New returns a clock that knows no reference but itself.
func New(cfg Config) *Clock {
	c := &Clock{cfg: cfg, startedAt: socktime.Now(), ref: newRef(), drift: NewDrift(0)}
	if cfg.Source != nil {
		c.source = *cfg.Source
	}
	c.source.base = c.source.epoch()
	c.update(func() { c.epoch = c.source.epoch() })
	return c
}

// newRef names a clock. Names stay exact as JSON numbers.
func newRef() uint64 { return rand.Uint64N(1<<48) + 1 }

// SetReferences names the reference nodes; only the first MaxReferences count.
// Every node should list them in the same order, so that all put the same bound first.
func (c *Clock) SetReferences(addrs []string) {
	c.update(func() {
		old := c.peers
		c.peers = nil
		for _, addr := range addrs[:min(len(addrs), MaxReferences)] {
			p := &peer{addr: addr, reference: reference{own: addr == c.cfg.Self}}
			if i := slices.IndexFunc(old, func(p *peer) bool { return p.addr == addr }); i >= 0 {
				p = old[i]
			}
			c.peers = append(c.peers, p)
		}
	})
}

// SetLimits passes on the rules' epsilon and max_drift.
func (c *Clock) SetLimits(epsilon time.Duration, maxDrift float64) {
	c.update(func() { c.epsilon, c.drift = int64(epsilon), NewDrift(maxDrift) })
}

// View returns what the node knows now.
func (c *Clock) View() *View { return c.view.Load() }

// Now returns the cluster's wall time: the median of the reference nodes' wall clocks.
func (c *Clock) Now() int64 { return c.source.monotonic(socktime.Now()) + c.View().wall }

// update applies a change and publishes the view that results.
func (c *Clock) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	v := &View{source: &c.source, drift: c.drift, epsilon: c.epsilon, replaced: make(chan struct{})}
	v.wall, v.rivals = c.medianWall()
	v.informed, v.furthest = c.survey()
	self := reference{ref: c.ref, own: true}
	for _, p := range c.peers {
		v.shakenUntil = max(v.shakenUntil, p.disagreedAt+benchFor)
		if p.own {
			v.refs = append(v.refs, self)
		} else if p.usable() {
			v.refs = append(v.refs, p.reference)
		}
		if p.distance == v.furthest && !p.own && (p.usable() || p.benchedUntil <= c.wokeAt) {
			if v.elsewhereAt = max(v.elsewhereAt, p.heardAt); p.usable() {
				v.confirmedAt = max(v.confirmedAt, p.heardAt)
			}
		}
	}
	if !slices.Contains(v.refs, self) {
		v.refs = append(v.refs, self)
	}
	if old := c.view.Swap(v); old != nil {
		close(old.replaced)
	}
}

// survey sums up the references that have ever answered.
func (c *Clock) survey() (informed bool, furthest Distance) {
	heard := 0
	for _, p := range c.peers {
		if p.own || p.ref != 0 {
			heard, furthest = heard+1, max(furthest, p.distance)
		}
	}
	return heard >= min(len(c.peers), 2) || socktime.Now()-c.startedAt > informWithin, furthest
}

// medianWall counts a dead reference at its last known offset, so that it still
// outvotes a wrong clock. Until all three have been heard, the first one decides,
// and unless another agrees with it, all that were heard are returned as rivals.
func (c *Clock) medianWall() (wall int64, rivals []int64) {
	walls := make([]int64, 0, MaxReferences)
	for _, p := range c.peers {
		if p.own {
			walls = append(walls, c.epoch)
		} else if p.ref != 0 {
			walls = append(walls, p.epoch+p.estimate)
		}
	}
	switch {
	case len(walls) == 0:
		walls = append(walls, c.epoch)
	case len(walls) == MaxReferences:
		slices.Sort(walls)
		return walls[1], nil
	}
	if len(c.peers) <= 1 || len(walls) == 2 && max(walls[0]-walls[1], walls[1]-walls[0]) <= wallsAgree {
		return walls[0], nil
	}
	return walls[0], walls
}

// wallsAgree is how near two wall clocks must be to vouch for each other.
const wallsAgree = int64(50 * time.Millisecond)

// heard takes in a probe of p, which names its clock ref.
func (c *Clock) heard(p *peer, distance Distance, ref uint64, epoch int64, x exchange) {
	c.update(func() {
		who := neitherLags
		if p.ref == ref {
			who = p.add(x, c.drift)
		} else {
			// The guess is that its wall clock is where it was before, or else right.
			wall := p.epoch + p.estimate
			if p.ref == 0 {
				if wall, _ = c.medianWall(); p.doubts(x, wall-epoch, c.epsilon/2) {
					return
				}
			}
			p.ref, p.offset, p.benchedUntil = ref, newOffset(x), c.wokeAt
			p.estimate, p.life = wall-epoch, guessLife
		}
		p.distance, p.epoch = distance, epoch
		if p.reckon(p.bounds(x.returned, c.drift), c.epsilon/2); who == neitherLags {
			return
		}
		if who == selfLags && x.left-p.disagreedAt > benchFor {
			c.woke(x.returned)
		} else {
			p.benchedUntil = x.returned + benchFor
		}
		p.disagreedAt = x.returned
	})
}

// woke deals with this node's clock having stood still. Other nodes took it to be
// running, so it takes a new name, and its readings are never compared with their
// guesses. Its own guesses are void until the next probes.
func (c *Clock) woke(now int64) {
	c.ref, c.wokeAt = newRef(), now
	for _, p := range c.peers {
		p.benchedUntil = max(p.benchedUntil, now)
	}
}

// PeerStatus describes one reference node as this node sees it.
type PeerStatus struct {
	Address string
	// Usable says that it answers, and that its clock keeps pace with this node's.
	Usable bool
	// Width is the width of the bounds on its clock.
	Width time.Duration
	// WallOffset is its wall clock minus the cluster's wall time.
	WallOffset time.Duration
}

// Peers describes the reference nodes.
func (c *Clock) Peers() []PeerStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.source.monotonic(socktime.Now())
	wall, _ := c.medianWall()
	list := make([]PeerStatus, len(c.peers))
	for i, p := range c.peers {
		list[i].Address = p.addr
		if p.own {
			list[i].Usable, list[i].WallOffset = true, time.Duration(c.epoch-wall)
		} else if p.ref != 0 {
			floor, ceiling, ok := p.at(now, c.drift)
			list[i] = PeerStatus{p.addr, ok && p.usable(), time.Duration(ceiling - floor), time.Duration(p.epoch + p.estimate - wall)}
		}
	}
	return list
}
