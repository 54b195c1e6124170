package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// patience is max_silence over time. A change of it applies from its date, like the rest of the rules.
type patience struct {
	// limits has the oldest first, which applies from the beginning.
	limits []silenceLimit
}

type silenceLimit struct {
	from  int64
	limit time.Duration
}

// set declares the limit from a label on, and withdraws what was declared for later.
func (p *patience) set(limit time.Duration, from int64) {
	p.limits = slices.DeleteFunc(p.limits, func(l silenceLimit) bool { return l.from >= from })
	if n := len(p.limits); n == 0 || p.limits[n-1].limit != limit {
		p.limits = append(p.limits, silenceLimit{from, limit})
	}
}

func (p *patience) index(label int64) int {
	i := len(p.limits) - 1
	for i > 0 && p.limits[i].from > label {
		i--
	}
	return i
}

func (p *patience) at(label int64) time.Duration { return p.limits[p.index(label)].limit }

func (p *patience) visit(c *serial.Codec) {
	serial.Slice(c, &p.limits, func(l *silenceLimit) {
		serial.Ints(c, &l.from)
		serial.Ints(c, &l.limit)
	})
}

// Reach says that a time has come, whatever the processes' clocks say.
func (d *Detector) Reach(label int64) {
	p := &d.patience
	p.limits = p.limits[p.index(label):]
	p.limits[0].from = math.MinInt64
}

// LeastSilence is the shortest max_silence of the present and pending rules.
func (d *Detector) LeastSilence() time.Duration {
	least := time.Duration(math.MaxInt64)
	for _, l := range d.patience.limits {
		least = min(least, l.limit)
	}
	return least
}

// maxSilence is how long a process is waited for. That goes by the rules of the time
// which its silence has reached, and is at least the part of it before those began.
func (d *Detector) maxSilence(t *track.Track) time.Duration {
	if len(d.patience.limits) == 1 || absent(t) {
		return d.patience.at(d.front)
	}
	last := t.At(t.After(0) - 1).Label()
	i := d.patience.index(last + int64(t.Silence()))
	if now := d.patience.limits[i]; i > 0 && now.from > last {
		return max(now.limit, min(time.Duration(now.from-last), d.patience.limits[i-1].limit))
	}
	return d.patience.limits[i].limit
}
