package towers

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// frozen is the drift of a clock that stands still.
	frozen = -1
	// slewDrift brings back a clock that is over slewBeyond outside the spread.
	slewDrift  = 500e-6
	slewBeyond = float64(50 * time.Microsecond)
)

// pace is one straight stretch of a clock: its monotonic reading is the true
// time plus offset at the true time since, and gains drift from then on.
type pace struct {
	since, offset int64
	drift         float64
	// step is the wall reading less the monotonic one.
	step int64
	// wild says that a fault set the drift, so that steering leaves it alone.
	wild bool
}

func (p *pace) offsetAt(t int64) int64 { return p.offset + int64(float64(t-p.since)*p.drift) }

// clock is a tower's own clock. Anyone may read it. Only the holder of the
// tower's worker changes it, so its pace is constant during a change.
type clock struct {
	pace atomic.Pointer[pace]
	// gate, when set, holds every reader until it is closed.
	gate atomic.Pointer[chan struct{}]
	// lastFrozen is the true time of the newest reading of a frozen clock.
	lastFrozen atomic.Int64
	// own is the size of the drift of a healthy clock.
	own float64
}

// set draws the clock's offset and drift.
func (c *clock) set(random *rand.Rand, centre int64, config *Config) {
	drift := (2*random.Float64() - 1) * config.Drift
	c.own = math.Abs(drift)
	c.pace.Store(&pace{since: Now(), offset: centre + int64((random.Float64()-0.5)*2*c.edge(config.Spread)), drift: drift})
}

// edge is the offset at which the clock must turn to stay within the spread.
func (c *clock) edge(spread time.Duration) float64 {
	return max(0, float64(spread)/2-c.own*float64(2*steerEvery))
}

func (c *clock) read() (wall, monotonic int64) {
	if gate := c.gate.Load(); gate != nil {
		<-*gate
	}
	p, t := c.pace.Load(), Now()
	if p.drift == frozen {
		c.lastFrozen.Store(t)
	}
	t += p.offsetAt(t)
	return t + p.step, t - epochUnix + int64(time.Hour)
}

// trueTime gives the moment at which the clock showed a recent wall reading.
// It is worked out from the reading, since a second look at the true clock
// could come any time later.
func (c *clock) trueTime(wall int64) int64 {
	p := c.pace.Load()
	if p.drift == frozen {
		return c.lastFrozen.Load()
	}
	shown := wall - p.step - p.offset - p.since
	return p.since + int64(math.Round(float64(shown)/(1+p.drift)))
}

// adjust starts a new stretch from where the present one has led.
func (c *clock) adjust(change func(*pace)) {
	p, now := *c.pace.Load(), Now()
	p.since, p.offset = now, p.offsetAt(now)
	change(&p)
	c.pace.Store(&p)
}

// steer turns the clock round at the edge of the spread, as a time daemon would.
func (c *clock) steer(now, centre int64, spread time.Duration) {
	p := c.pace.Load()
	if p.wild {
		return
	}
	off := float64(p.offsetAt(now) + p.step - centre)
	drift := math.Copysign(c.own, p.drift)
	switch {
	case math.Abs(off) > float64(spread)/2+slewBeyond:
		drift = math.Copysign(slewDrift, -off)
	case math.Abs(off) > c.edge(spread):
		drift = math.Copysign(c.own, -off)
	}
	if drift != p.drift {
		c.adjust(func(p *pace) { p.drift = drift })
	}
}
