package pages

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// mostNearby bounds the events that may have happened at an instant. A clock that allows more is as good as skewed.
const mostNearby = 4096

// perfect is the cluster's time, as a clock.
var perfect = clock.Clock{Traits: clock.Measured | clock.Credible}

// dating says when an event happened in the cluster's time, and what that rests on.
type dating struct {
	event.Range
	basis clock.Basis
	// skewed says that its clock is out, or may be and has no bounds.
	skewed bool
}

func (e *saved) date() dating {
	if !e.kept() {
		return dating{}
	}
	c, epsilon := e.Clock, e.page.Epsilon()
	agreement := clock.Agree(c, &perfect, epsilon)
	d := dating{Range: event.Range{Lo: e.Time - c.Span.Hi, Hi: e.Time - c.Span.Lo}, skewed: agreement == clock.Skew}
	switch measured := c.Is(clock.Measured); {
	case measured && !e.measurement().Carried():
		d.basis = clock.ByBounds
		return d
	case measured:
		// What was carried back from a later measurement proves nothing.
	case agreement > clock.Declare:
		d.skewed = true
	case c.Is(clock.Credible):
		d.basis = clock.ByOffsets
		return d
	case c.Is(clock.History):
		d.basis = clock.ByEpsilon
	}
	d.Range = event.Range{Lo: min(d.Lo, e.label) - epsilon, Hi: max(d.Hi, e.label) + epsilon}
	return d
}

func (e *saved) measurement() *event.Measurement {
	frames := e.page.chunk.Frames
	return &frames[slices.IndexFunc(frames, func(f event.Frame) bool { return e.Seq < f.Seq+uint64(f.Count) })].Measured
}

// StateAt finds the intervals that may cover an instant.
func (r *Reader) StateAt(at int64) past.State {
	nearby, doubt := r.around(at)
	s := past.State{Process: r.Name, Doubt: doubt, Measured: true}
	for i := range nearby {
		e := &nearby[i]
		d := e.date()
		s.Measured, s.Reported, s.Assumed = s.Measured && d.basis >= clock.ByOffsets, s.Reported || d.basis == clock.ByOffsets, s.Assumed || d.basis == clock.None
		switch newest := i == len(nearby)-1; {
		case newest && doubt != past.Undecided:
		case r.inForceAfter(e):
			s.Intervals = r.appendInterval(s.Intervals, e)
		case s.Doubt == "":
			s.Doubt = past.Gap
		}
		if doubt == "" && d.skewed {
			s.Doubt = past.Skew
		}
	}
	s.Reported = s.Reported && s.Measured
	if s.Doubt == past.Absent && r.forgottenTime().Meets(past.Instant(at)) {
		s.Doubt = past.Expired
	}
	if s.Doubt == "" && slices.ContainsFunc(r.Marks.Contests, func(c senders.Contest) bool { return c.Lo <= at && at < c.Hi }) {
		s.Doubt = past.Gap
	}
	return s
}

// around returns the events from one that surely happened by an instant to one that surely followed it.
// If there is no such event at either end, it says why.
func (r *Reader) around(at int64) (events []saved, doubt past.Doubt) {
	first := r.at(r.lastBy(at))
	last, count := first, 0
	for ; r.err == nil && first.date().Hi > at && first.pos > r.oldest && count < mostNearby; count++ {
		first = r.at(first.pos - 1)
	}
	for ; r.err == nil && last.date().Lo <= at && last.pos+1 < r.end && count < mostNearby; count++ {
		last = r.at(last.pos + 1)
	}
	_, silenced := r.lapseAfter(r.end - 1)
	switch early, late := first.date().Hi > at, last.date().Lo <= at; {
	case count == mostNearby || r.err != nil:
		return nil, past.Skew
	case late && silenced:
		doubt = past.Gap
	case late && !r.Sealed:
		doubt = past.Undecided
	case early && r.oldest > 0:
		doubt = past.Expired
	case early || late:
		doubt = past.Absent
	}
	for pos := first.pos; pos <= last.pos; pos++ {
		events = append(events, r.at(pos))
	}
	return events, doubt
}

// appendInterval adds the one that is in force after an event, unless it is the last already.
func (r *Reader) appendInterval(list []verdict.Interval, e *saved) []verdict.Interval {
	o, _ := e.state()
	stream := o.Stream.Stream
	if n := len(list); n > 0 && list[n-1].Stream == stream && list[n-1].Seq == o.Seq {
		return list
	}
	end := r.Ending(stream, o.Seq, e.pos)
	in := verdict.Interval{Stream: stream, Seq: o.Seq, Start: o.Time, Open: end.Open, State: o.State.Clone()}
	if !in.Open {
		in.End = end.Time
	}
	return append(list, in)
}
