package detect

import (
	"math"
	"slices"
)

// A predicate that has used its quantum is behind. Those that are behind go on together,
// oldest first, so that each chunk is read back once and walks find it in the caches.
const (
	// At a Tick they get up to tickRounds turns each, until the Step has taken about
	// tickWork on likelyCores. The real number of cores must not count.
	tickRounds  = 32
	tickWork    = 16 * quantum
	likelyCores = 4
	// While many are behind they get overloadRounds, at a Tick or under pressure.
	overloadRounds = 8
	overloadWork   = 16 * tickWork
	// extraWork bounds all the steps of one StepOn.
	extraWork = 2 * overloadWork
	// A turn lasts until the end of a lap, or for lapWork. Nobody waits for a predicate
	// that needs half of that, since it may be too slow to keep up.
	lapWork = 16 * quantum
	// A predicate with under freshLaps to go waits for no other. One with under recentLaps
	// waits for none that has more, since that may take minutes.
	freshLaps, recentLaps = 4, 256
)

// lap returns the number of the 67 ms that hold a label.
func lap(label int64) int64 { return label >> 26 }

// goesOn reports whether a predicate that began its turn in a lap may judge at a label.
func (h *hand) goesOn(began, label int64) bool {
	return h.work < h.share && (h.work < quantum/16 || lap(label) == began)
}

func (d *Detector) many() int { return max(32, len(d.predicates)/16) }

// catchUp runs the predicates that are runnable, and as many rounds for those that are
// behind as there is time for.
func (d *Detector) catchUp(spare bool) {
	d.worked = 0
	for round := 0; ; round++ {
		if spare && round < tickRounds && d.worked < tickWork && len(d.behind) > 0 ||
			round < overloadRounds && d.worked < overloadWork && len(d.behind) > d.many() && (spare || d.pressure.on) {
			d.resume()
		} else if round > 0 {
			return
		}
		if d.pass(); d.Err() != nil {
			return
		}
		if len(d.behind) == 0 {
			d.pressure = pressure{}
		}
	}
}

// standing is where a predicate that is behind stands.
type standing struct {
	slot int
	lap  int64
}

// resume makes the predicates runnable that are behind, and whose turn it is.
func (d *Detector) resume() {
	slices.Sort(d.behind)
	d.behind, d.resumed = slices.Compact(d.behind), true
	var recent, old []standing
	lags := make([]int64, 0, len(d.behind))
	_ = d.store.Guard(func() {
		for _, slot := range d.behind {
			at, left := d.lapsOf(slot)
			switch lags = append(lags, left); {
			case left < freshLaps || d.predicates[slot].slow:
				d.scheduleSlot(slot)
			case left < recentLaps:
				recent = append(recent, standing{slot, at})
			default:
				old = append(old, standing{slot, at})
			}
		}
	})
	d.behind = d.behind[:0]
	d.pressure.update(lags, d.many())
	d.resumeOldest(recent)
	d.resumeOldest(old)
}

func (d *Detector) resumeOldest(group []standing) {
	oldest := int64(math.MaxInt64)
	for _, s := range group {
		oldest = min(oldest, s.lap)
	}
	for _, s := range group {
		if s.lap <= oldest+1 {
			d.scheduleSlot(s.slot)
		} else {
			d.behind = append(d.behind, s.slot)
		}
	}
}

// lapsOf returns the lap that a predicate has reached, and how many more are saved.
// Only two processes are looked at, since a wide rule may have thousands.
func (d *Detector) lapsOf(slot int) (at, left int64) {
	p := d.predicates[slot]
	if p == nil || p.body.backlog() == 0 {
		return 0, 0
	}
	at, left = lap(p.body.unjudged()), math.MaxInt64
	tracks := p.body.tracks()
	for _, t := range tracks[:min(len(tracks), 2)] {
		if newest := t.At(t.After(0) - 1); newest.OK() {
			left = min(left, lap(newest.Label())-at)
		}
	}
	return at, left
}
