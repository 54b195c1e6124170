package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// estimate is a violation's verdict.Verdict.Overlap, if it has one. It marks the
// violation, and has no part in deciding it.
type estimate struct {
	overlap   int64
	estimated bool
	timing    verdict.Timing
}

// likelihood is that of a verdict in this condition.
func (c *condition) likelihood() verdict.Likelihood {
	return verdict.LikelihoodOf(c.proven, c.estimated, c.overlap)
}

// estimateOverlap takes the likeliest end of each interval against the likeliest start. Clocks
// that share a reference are compared on it, and others through the cluster's wall time.
func estimateOverlap(cites []cite) estimate {
	onRef, onLabels := newMeeting(), newMeeting()
	first, _ := cites[0].start.Estimate()
	shared, measured := true, true
	for i := range cites {
		start, hasStart := cites[i].start.Estimate()
		end, hasEnd := cites[i].end.Estimate()
		if !hasStart || !hasEnd {
			return estimate{}
		}
		shared = shared && start.Ref == first.Ref && end.Ref == first.Ref
		measured = measured && start.Measured() && end.Measured()
		onRef.add(i, start.OnRef, end.OnRef)
		onLabels.add(i, start.OnLabels, end.OnLabels)
	}
	switch {
	case shared:
		return estimate{onRef.overlap(), true, timingOf(cites, onRef.ender)}
	case measured:
		return estimate{onLabels.overlap(), true, timingOf(cites, onLabels.ender)}
	}
	return estimate{}
}

// meeting is the latest start and the earliest end of some intervals, and whose those are.
type meeting struct {
	start, end     int64
	starter, ender int
}

func newMeeting() meeting { return meeting{start: math.MinInt64, end: math.MaxInt64} }

func (m *meeting) add(i int, start, end int64) {
	if start > m.start {
		m.start, m.starter = start, i
	}
	if end < m.end {
		m.end, m.ender = end, i
	}
}

// overlap is positive for an interval that lies within all others, even if only its start is saved.
func (m *meeting) overlap() int64 {
	if m.starter == m.ender {
		return max(m.end-m.start, 1)
	}
	return m.end - m.start
}
