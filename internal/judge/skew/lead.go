package skew

import (
	"math"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Lead says how clocks stand against the cluster's time, in units of event.ArrivalGrain. A frame that
// arrives before one of its readings proves that its clock is ahead. So may all be, if that time is
// slow. But then the others' frames show it too, unless their delay hides more than half of it.
type Lead struct {
	// shown is how far some clock has proved to be ahead, or 0.
	// allowed is how far every clock may be ahead.
	shown, allowed int32
}

func grains(ns int64) int32 {
	return int32(min(max(ns/event.ArrivalGrain, -math.MaxInt32), math.MaxInt32))
}

// Shown returns how far a clock has proved to be ahead, or 0.
func (l Lead) Shown() int64 { return int64(l.shown) * event.ArrivalGrain }

// Allowed returns how far the clocks may be ahead.
func (l Lead) Allowed() int64 { return (int64(l.allowed) + 1) * event.ArrivalGrain }

func (l Lead) join(o Lead) Lead {
	return Lead{max(l.shown, o.shown), min(l.allowed, o.allowed)}
}

// Outruns reports whether a clock of l is more than epsilon ahead of one of o.
func (l Lead) Outruns(o Lead, epsilon int64) bool {
	return l.shown != 0 && l.Shown()-o.Allowed() > epsilon
}

func (l *Lead) visit(c *serial.Codec) { serial.Ints(c, &l.shown, &l.allowed) }
