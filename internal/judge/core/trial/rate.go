package trial

import (
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Rate sets a violation's basis, its estimate of the overlap, and the margins of that. From and Proven must be set.
func (j *Judge) Rate(v *verdict.Verdict, intervals ...*column.Interval) {
	start, end := int64(column.Dawn), int64(column.Dusk)
	timing := verdict.Timing{Start: event.Range{Lo: -event.MaxTime, Hi: -event.MaxTime}, End: event.Range{Lo: event.MaxTime, Hi: event.MaxTime}, Known: true}
	starter, ender := intervals[0], intervals[0]
	some, all := clock.Traits(0), ^clock.Traits(0)
	for _, x := range intervals {
		opening, closing := happened(&x.Open), happened(&x.Close)
		timing.Start = event.Range{Lo: max(timing.Start.Lo, opening.Lo), Hi: max(timing.Start.Hi, opening.Hi)}
		timing.End.Lo = min(timing.End.Lo, closing.Lo)
		if x.Closed {
			timing.End.Hi = min(timing.End.Hi, closing.Hi)
		}
		if at := x.Open.Time - x.Open.Clock.Estimate; at > start {
			start, starter = at, x
		}
		if at := x.Close.Time - x.Close.Clock.Estimate; at < end {
			end, ender = at, x
		}
		some, all = some|x.Open.Clock.Traits|x.Close.Clock.Traits, all&x.Open.Clock.Traits&x.Close.Clock.Traits
	}
	j.setBasis(v, starter, intervals, some, all)
	// Offsets go by true time, and measurements by the cluster's.
	v.Estimated = all.Is(clock.Estimated) && some.Is(clock.Measured) == all.Is(clock.Measured)
	if !v.Estimated {
		return
	}
	v.Overlap, timing.Whole = end-start, ender.Closed
	if starter == ender {
		// An interval that lies within all the others overlaps them, even if only its start is saved.
		v.Overlap = max(v.Overlap, 1)
	}
	v.SetTiming(&timing)
}

// setBasis compares each interval with the one that began last. some and all are the traits of their ends' clocks.
func (j *Judge) setBasis(v *verdict.Verdict, starter *column.Interval, intervals []*column.Interval, some, all clock.Traits) {
	worst, bounded, claimed := clock.Confirm, v.Proven, false
	for _, x := range intervals {
		if x == starter {
			continue
		}
		worst = max(worst, clock.Agree(x.Close.Clock, starter.Open.Clock, j.Epsilon))
		if v.Proven && (worst > clock.Confirm || some.Is(clock.Credible)) {
			there, back := j.proof(x, starter), j.proof(starter, x)
			bounded = bounded && there == clock.ByBounds && back == clock.ByBounds
			claimed = claimed || there == clock.ByOffsets || back == clock.ByOffsets
		}
	}
	confirmed := worst == clock.Confirm
	if len(intervals) > 2 {
		// The other pairs are not compared, and any may have needed offsets.
		claimed = v.Proven && some.Is(clock.Credible)
	}
	v.Reported = claimed || worst == clock.Declare && !bounded && all.Is(clock.Credible)
	v.Measured = !v.Reported && (confirmed || bounded)
}

// happened returns when an event can have, in the cluster's time.
func happened(p *column.Point) event.Range {
	return event.Range{Lo: p.Time - p.Clock.Span.Hi, Hi: p.Time - p.Clock.Span.Lo}
}
