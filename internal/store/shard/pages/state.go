package pages

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// mostNearby bounds the events that may have happened at an instant. A clock that allows more is as good as skewed.
const mostNearby = 4096

func (e *saved) date() clock.Dating {
	if !e.kept() {
		return clock.Dating{}
	}
	return e.Clock.Date(e.Time, e.label, e.page.Epsilon())
}

// StateAt finds the intervals that may cover an instant.
func (r *Reader) StateAt(at int64) past.State {
	nearby, doubt := r.around(at)
	s := past.State{Process: r.Name, Doubt: doubt, Measured: true}
	for i := range nearby {
		e := &nearby[i]
		d := e.date()
		s.Measured, s.Reported, s.Assumed = s.Measured && d.Basis >= clock.ByOffsets, s.Reported || d.Basis == clock.ByOffsets, s.Assumed || d.Basis == clock.None
		switch newest := i == len(nearby)-1; {
		case newest && doubt != past.Undecided:
		case r.inForceAfter(e):
			s.Intervals = r.appendInterval(s.Intervals, e)
		case s.Doubt == "":
			s.Doubt = past.Gap
		}
		if doubt == "" && d.Skewed {
			s.Doubt, s.Dragged = past.Skew, s.Dragged || e.Clock.Drag > e.page.Epsilon()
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
