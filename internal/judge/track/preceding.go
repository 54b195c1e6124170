package track

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/skew"
)

// Preceding returns the position of a late event that cannot follow any of another store's from a label on, or else
// that of the oldest. The event's own label shows nothing.
func (t *Track) Preceding(label int64) uint64 { return t.preceding(label, label, math.MinInt64) }

// preceding searches back from a label for an event that happened by a time, or whose HLC is below a reading.
func (t *Track) preceding(label, by, reading int64) uint64 {
	precedes := func(e At) bool {
		c, p := e.Clock(), e.Point()
		unraised := !p.HLC.IsZero() && p.HLC.L < reading
		if latest := p.Time - c.Spread.Lo; c.Measured() && !c.Carried {
			return latest <= by || latest <= label && unraised
		}
		// Unmeasured labels may be a little ahead of the cluster's time.
		return unraised || c.Arrived() != 0 && c.Arrived()+skew.LeastLeap(e.Epsilon()) <= by
	}
	// It gallops back from the label, since old events are dear to read.
	end := t.LastBy(label) + 1
	for back := uint64(1); end-t.floor > back; back *= 2 {
		if precedes(t.At(end - back)) {
			return end - back
		}
	}
	return t.floor
}

// RelayStart returns where a copy must begin for the chains through the event at position wanted, or to another store's events from a label
// on. Those may be behind their labels by lag. A chain can begin at a clock that is ahead, so HLCs that were dragged take it further back.
func (t *Track) RelayStart(wanted uint64, label, lag int64) uint64 {
	if e := t.At(wanted); e.OK() {
		// Its receiver's reading is unknown, so no HLC is low enough.
		if happened := max(e.Label(), min(e.Point().HLC.L, e.Arrived())); happened < label {
			return t.preceding(e.Label(), happened-farAhead, math.MinInt64)
		}
	}
	label = max(label, math.MinInt64/2)
	return t.preceding(label, label-farAhead, label-min(lag, math.MaxInt64/2))
}
