package refclock

import (
	"slices"
	"time"
)

// The cluster's time gains or loses quickly on a node's reference clock while it waits for the wall clocks, while a
// time daemon slews those, or if the reference clock has a wrong rate. A frame that has waited must still be dated
// like those that came at once, so the node remembers how the time ran.

const (
	// slewWindow is the least time over which a rate is taken, and slewNoise what probes may add to its movement.
	slewWindow, slewNoise = int64(25 * time.Millisecond), int64(100 * time.Microsecond)
	// Any movement of over one part in fastestSlew is a step.
	fastestSlew = 8
	mostSlews   = 32
)

// slew is a span of the reference clock in which the cluster's time gained on it evenly, by an amount that may be negative.
type slew struct{ from, to, by int64 }

func (s slew) over(d int64) int64 { return int64(float64(s.by) * float64(d) / float64(s.to-s.from)) }

// slews are in order, and never changed once shared.
type slews []slew

// gained returns how much the cluster's time gains from one reading of the reference clock to another, which may be earlier.
func (list slews) gained(from, to int64) (by int64) {
	for _, s := range slices.Backward(list) {
		if s.to <= min(from, to) {
			break
		}
		by += s.over(min(max(to, s.from), s.to) - min(max(from, s.from), s.to))
	}
	return by
}

// slewLog finds the slews.
type slewLog struct {
	// The open window began at the reading at, when the cluster's time was wall ahead of that.
	at, wall int64
	// newest is the slew of the windows before, if any. It counts once it has lasted, since one window may be noise.
	newest slew
	lasted bool
	past   slews
	// all adds the newest, which is taken to go on.
	all slews
}

// note takes the cluster's time minus the reference clock, which reads now.
func (l *slewLog) note(now, wall int64, drift Drift) {
	window := slew{l.at, now, wall - l.wall}
	d := now - l.at
	if d < slewWindow {
		return
	}
	l.at, l.wall = now, wall
	quick := abs(window.by) > drift.gain(d)+slewNoise && abs(window.by) <= d/fastestSlew
	if quick && l.newest.by != 0 && abs(window.by-l.newest.over(d)) <= 2*slewNoise+abs(window.by)/8 {
		l.newest.to, l.newest.by, l.lasted = now, l.newest.by+window.by, true
		const goesOn = 4 * slewWindow
		l.all = append(slices.Clip(l.past), slew{l.newest.from, now + goesOn, l.newest.by + l.newest.over(goesOn)})
		return
	}
	if l.lasted {
		if quick && l.newest.by^window.by >= 0 {
			// Its rate changed within the window.
			l.newest.to, l.newest.by, quick = now, l.newest.by+window.by, false
		}
		l.past = append(slices.Clone(l.past[max(len(l.past)+1-mostSlews, 0):]), l.newest)
	}
	if l.all, l.newest, l.lasted = l.past, (slew{}), false; quick {
		l.newest = window
	}
}
