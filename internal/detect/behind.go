package detect

import (
	"maps"
	"slices"
)

const (
	// catchUpPasses bounds a Step while many predicates are behind. The node is then
	// overloaded, and a longer Step holds back ingestion, so that senders are refused
	// and events do not pile up saved but unjudged.
	catchUpPasses = 8
	// frontLaps is how many of the oldest laps are worked on at once, and how many of the newest.
	frontLaps = 4
)

// lap returns the number of the stretch of time that holds a label. Predicates
// that are behind go one lap in each Step, so that they read the same chunks at
// the same time, and each is decoded once.
func lap(label int64) int64 { return label >> 28 }

func (d *Detector) overloaded() bool { return len(d.behind) > max(32, len(d.predicates)/16) }

// resume makes predicates that are behind runnable. A walk may read the chunks of
// every process, so only a few laps fit in memory. The oldest go on and gather the rest
// on their way, and the newest go on so that a long backlog does not hold them up.
func (d *Detector) resume() {
	if len(d.behind) == 0 {
		return
	}
	slices.Sort(d.behind)
	d.behind, d.resumed = slices.Compact(d.behind), true
	from, to := d.middleLaps()
	d.behind = slices.DeleteFunc(d.behind, func(slot int) bool {
		if from < to {
			if at, ok := d.lapOf(slot); ok && from <= at && at < to {
				return false
			}
		}
		d.scheduleSlot(slot)
		return true
	})
}

// middleLaps returns the range of laps whose predicates must wait, which is mostly empty.
func (d *Detector) middleLaps() (from, to int64) {
	if len(d.behind) <= 2*frontLaps {
		return 0, 0
	}
	occupied := map[int64]bool{}
	for _, slot := range d.behind {
		if at, ok := d.lapOf(slot); ok {
			occupied[at] = true
		}
	}
	if len(occupied) <= 2*frontLaps {
		return 0, 0
	}
	laps := slices.Sorted(maps.Keys(occupied))
	return laps[frontLaps], laps[len(laps)-frontLaps]
}

// lapOf returns the lap that a predicate has reached, unless it has nothing to read.
func (d *Detector) lapOf(slot int) (at int64, ok bool) {
	if p := d.predicates[slot]; p != nil && p.body.backlog() > 0 {
		return lap(p.body.unjudged()), true
	}
	return 0, false
}
