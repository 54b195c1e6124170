package verdict

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Timing says when a violation's overlap can have begun and ended, in the cluster's time.
type Timing struct {
	// End.Hi is event.MaxTime if no interval had closed.
	Start, End event.Range
	// Known is false if there are no bounds. Whole says that the interval that likeliest ends
	// first is closed, so that the estimate is of the whole overlap.
	Known, Whole bool
}

// Margins is a Timing as it is stored: in grains from the verdict's From, and from the end of its estimate.
type Margins struct {
	Grains       [4]int32
	Known, Whole bool
}

// marginShift makes a grain about a microsecond, which lets each margin of a local network be stored in a byte or two.
const marginShift = 10

// SetTiming rounds a timing outwards. From and Overlap must be set.
func (v *Verdict) SetTiming(t *Timing) {
	if !t.Known {
		return
	}
	down := func(ns int64) int32 { return int32(min(max(ns>>marginShift, -math.MaxInt32), math.MaxInt32)) }
	m, end := &v.Margins, v.From+v.Overlap
	m.Grains[0], m.Grains[1] = down(t.Start.Lo-v.From), down(v.From-t.Start.Hi)
	m.Grains[2], m.Grains[3] = down(t.End.Lo-end), down(end-t.End.Hi)
	m.Known, m.Whole = true, t.Whole
}

// Timing returns what SetTiming kept.
func (v *Verdict) Timing() Timing {
	return Timing{v.StartRange(), v.EndRange(), v.Margins.Known, v.Margins.Whole}
}

// StartRange is Timing's Start.
func (v *Verdict) StartRange() event.Range {
	return around(v.From, v.Margins.Grains[0], v.Margins.Grains[1])
}

// EndRange is Timing's End.
func (v *Verdict) EndRange() event.Range {
	return around(v.From+v.Overlap, v.Margins.Grains[2], v.Margins.Grains[3])
}

func around(at int64, below, above int32) event.Range {
	lo, hi := at+int64(below)<<marginShift, at-int64(above)<<marginShift
	if below == -math.MaxInt32 {
		lo = -event.MaxTime
	}
	if above == -math.MaxInt32 {
		hi = event.MaxTime
	}
	return event.Range{Lo: lo, Hi: hi}
}
