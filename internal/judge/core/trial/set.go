package trial

import (
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Pair names, by their indexes, an interval that must have lasted until another began.
type Pair struct{ End, Start int }

// Set tests one interval of each of many processes, in time that is linear in their number.
// It compares each end with the extremes of the starts, and makes one walk from all of those.
type Set struct {
	*Judge
	intervals []*column.Interval
	note      func(Pair, Result) (fails bool)

	starts, ends clock.Moments
	// unsure lists the intervals that clocks do not show to have lasted until all had begun.
	unsure, latest []int
	// endOf has, by Stream.ID, one more than the index of an interval that messages may refute.
	endOf  []int32
	points []*column.Point
}

// Try gives note the results of some pairs, of which the worst is that of the set. note says whether a result fails
// the set, and Try may then stop early. Where a relay's events are missing, the set may be Relayed though no pair is.
func (s *Set) Try(intervals []*column.Interval, note func(Pair, Result) (fails bool)) {
	s.intervals, s.note = intervals, note
	s.starts.Reset()
	for _, y := range intervals {
		s.starts.Add(y.Open.Time, y.Open.Clock)
	}
	if s.refuteByClocks() {
		return
	}
	fails, missing, hangs := s.refuteByMessages()
	if fails || s.prove() {
		return
	}
	if missing.Stream != nil {
		note(hangs, Result{Kind: Relayed, Need: missing})
	}
	for _, i := range s.unsure {
		if x := intervals[i]; !x.Closed && s.Refute && (x.Close.Clock.N > 0 || x.Close.Clock.Is(clock.Credible)) {
			// Its closing event may have narrower bounds.
			note(Pair{i, s.latest[0]}, Result{Kind: Possible, Need: next(x)})
		}
	}
}

func (s *Set) test(end, start int) (fails bool) {
	return end != start && s.note(Pair{end, start}, s.Lasted(s.intervals[end], s.intervals[start], true))
}

// refuteByClocks applies tests 2 and 4.
func (s *Set) refuteByClocks() (fails bool) {
	for i, x := range s.intervals {
		s.latest = s.starts.AppendLatest(s.latest[:0], x.Close.Clock)
		for _, latest := range s.latest {
			start := &s.intervals[latest].Open
			order, _ := s.compare(x.Close.Clock, start.Clock, x.Close.Time-start.Time)
			if (start.Time-x.End > s.Epsilon || order == clock.Before && s.Refute) && s.test(i, latest) {
				fails = true
				break
			}
		}
	}
	return fails
}

// refuteByMessages applies test 3, and lists the intervals that are unsure.
func (s *Set) refuteByMessages() (fails bool, missing cause.Need, hangs Pair) {
	s.unsure, s.points = s.unsure[:0], s.points[:0]
	s.endOf = append(s.endOf[:0], make([]int32, s.Reader.Streams())...)
	s.ends.Reset()
	var oldest column.Point
	first, measured := int64(column.Dusk), clock.Measured
	for i, x := range s.intervals {
		s.points = append(s.points, &x.Open)
		basis := s.starts.Precede(x.Close.Time, x.Close.Clock, s.Epsilon)
		if basis == clock.None || basis == clock.ByOffsets && len(s.Belied) > 0 {
			s.unsure = append(s.unsure, i)
		}
		switch {
		case basis == clock.ByBounds || x.Close.HLC.IsZero() && s.Walker.Stampable(&x.Close).HLC.IsZero():
		case x.Close.Seq == x.Open.Seq || x.Close.HLC.IsZero():
			// The walk could not tell a stamp of this end from its own start, or where to stop.
			for start := range s.intervals {
				fails = s.test(i, start) || fails
			}
		default:
			s.ends.Add(x.Close.Time, x.Close.Clock)
			if measured &= x.Close.Clock.Traits; x.Close.Clock.Span.Hi-x.Close.Clock.Shift > clock.MostReach(s.Epsilon) {
				measured = 0
			}
			s.endOf[x.Close.Stream.ID], first = int32(i+1), min(first, x.Close.Label()-min(x.Close.Clock.Span.Hi-x.Close.Clock.Shift, clock.MostReach(s.Epsilon)))
			if oldest.HLC.IsZero() || x.Close.HLC.Less(oldest.HLC) {
				oldest.HLC, hangs.End = x.Close.HLC, i
			}
		}
	}
	if oldest.HLC.IsZero() {
		return fails, missing, hangs
	}
	time, bounds := s.ends.Earliest()
	// It is dated no later than any of the ends may be.
	bounds.Shift, bounds.Traits = time-first, measured
	bounds.Span.Lo, bounds.Span.Hi = bounds.Shift, bounds.Shift
	oldest.Time, oldest.Clock, oldest.HLC = time, &bounds, justBefore(oldest.HLC)
	missing, hangs.Start = s.Walker.Past(&oldest, s.points, func(start int, sender column.Sender, seq uint64) {
		end := int(s.endOf[sender.ID]) - 1
		if end < 0 || end == start || seq < s.intervals[end].Close.Seq {
			return
		}
		s.endOf[sender.ID] = 0
		fails = s.note(Pair{end, start}, failure(s.intervals[end], Refuted)) || fails
	})
	s.Note(Lack{Need: missing})
	return fails, missing, hangs
}

// justBefore is for the walk, which follows only what is later.
func justBefore(h event.HLC) event.HLC {
	if h.C == 0 {
		h.L--
	}
	h.C--
	return h
}

// prove tests the unsure intervals against each start, until one is not proven. That is nearly always the first.
func (s *Set) prove() bool {
	for _, end := range s.unsure {
		s.latest = s.starts.AppendLatest(s.latest[:0], s.intervals[end].Close.Clock)
		for n := range s.intervals {
			start := (s.latest[len(s.latest)-1] + n) % len(s.intervals)
			if start == end {
				continue
			}
			if r := s.Lasted(s.intervals[end], s.intervals[start], true); r.Kind != Proven {
				s.note(Pair{end, start}, r)
				return false
			}
		}
	}
	return true
}
