package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// These look at one process's saved events, and change no later verdict. Each takes
// the positions near which to search, since any other place may have to be read from History.

// mostNearby bounds the events that may have happened at an instant. A clock that allows more is as good as skewed.
const mostNearby = 4096

// lookAt runs look if the process has events. If History fails, Err reports it.
func (d *Detector) lookAt(process string, look func(*track.Track)) {
	if t := d.store.Lookup(process); t != nil && !absent(t) {
		_ = d.store.Browse(func() { look(t) })
	}
}

// Describe says when a process has events.
func (d *Detector) Describe(process string) past.Process {
	p := past.Process{Name: process}
	d.lookAt(process, func(t *track.Track) {
		info, _ := t.Info()
		p.Incarnation, p.Ended, p.Expired, p.Kept = info.Incarnation, info.Sealed, t.Oldest(), t.After(t.Oldest())
		p.First, p.Newest = t.At(t.Oldest()).Label(), t.At(info.Events-1).Label()
	})
	return p
}

// Excerpt finds a process's events in a period, from the one that opened the state in force at its start.
func (d *Detector) Excerpt(process string, s past.Selection, nearFrom, nearTo uint64) (x past.Excerpt, holes past.Holes) {
	x.Process = process
	d.lookAt(process, func(t *track.Track) {
		x.First, x.End = t.SeekNear(0, s.From-1, nearFrom), t.After(0)
		if s.To < past.Latest {
			x.End = t.SeekNear(x.First, s.To-1, nearTo)
		}
		if !t.IsReady(x.End) && !t.Closed() {
			holes.Await(s.Clip(past.Between(t.At(max(x.End, t.Oldest()+1)-1).Label(), past.Latest)))
		}
		before := t.At(t.SeekNear(x.First, s.From, x.First) - 1)
		switch {
		case !before.OK() && t.Oldest() > 0:
			holes.Expired = s.Clip(past.Between(past.Earliest, t.At(t.Oldest()).Label()))
		case !before.OK():
			holes.Expired = s.Clip(d.forgottenTime(t))
		case s.Bracketed && !before.Has(track.Unknown) || inForceAfter(before):
			x.First = min(x.First, before.Pos(), startOf(before, t.Oldest()).Pos())
			if opening := before.Opening(); opening.Pos() < t.Oldest() && !s.Bracketed {
				holes.Expired = past.Between(opening.Label(), t.At(t.Oldest()).Label())
			}
		case s.Bracketed || d.isMemberAt(t, s.From):
			// With no event, a member whose state is unknown would pass for none.
			x.First = min(x.First, before.Pos())
		}
		if s.Bracketed {
			x.End = min(x.End+1, t.After(0))
		}
		if x.First < x.End {
			x.Time, x.Marks = t.At(x.First).Label(), d.Marks(process)
			if doubt := d.doubtBefore(t.At(x.First), max(x.Time, s.From)); doubt != nil {
				x.Marks = append(x.Marks, past.Mark{First: x.First, Last: x.First, Standing: event.Standing{Doubt: doubt}})
			}
			x.Opener = expiredOpener(t.At(x.First))
			if !s.Bracketed && s.From > 0 {
				x.Marks = append(x.Marks, past.Mark{First: x.First, Last: x.First, Standing: event.Standing{Since: s.From}})
			}
		}
	})
	return x, holes
}

// expiredOpener returns the event that set the state in force after e, or nil if that is kept.
func expiredOpener(e track.At) *event.Frame {
	if e.Has(track.Unknown) || e.Opening().Pos() >= e.Track().Oldest() {
		return nil
	}
	stream, _ := e.Name()
	var encoder event.Encoder
	encoder.Add(&event.Event{Stream: stream, Seq: e.Opening().Seq(), Time: e.Opening().Point().Time, HasState: true, State: e.State()})
	return new(encoder.Cut(nil))
}

// isMemberAt reports whether a process has joined its groups by a time, and not left them.
func (d *Detector) isMemberAt(t *track.Track, at int64) bool {
	return slices.ContainsFunc(d.watchersOf(t).stints(), func(s stint) bool { return s.since <= at && at < s.until })
}

// forgottenTime is that in which a process may have had events, before its name was forgotten and came back.
func (d *Detector) forgottenTime(t *track.Track) past.Period {
	if left := d.tombstones.Until(t.Name); left > past.Earliest {
		return past.Between(past.Earliest, min(left, t.At(t.Oldest()).Label()-1)+1)
	}
	return past.Period{}
}

// Forgot reports whether a stream is one of a process that was forgotten lately, even if its name is in use again.
func (d *Detector) Forgot(s event.Stream) bool {
	stone, buried := d.tombstones.Find(s.Process)
	return buried && s.Incarnation <= stone.Incarnation && !d.Keeps(s)
}

// inForceAfter reports whether a state may go on after an event.
func inForceAfter(e track.At) bool {
	if next := e.Track().At(e.Pos() + 1); next.OK() {
		return !e.Has(track.Unknown) && !next.Has(track.Break)
	}
	return !e.Has(track.Unknown) && !e.Track().Closed()
}

// StateAt finds the intervals of a process that may cover an instant.
func (d *Detector) StateAt(process string, at int64, near uint64) past.State {
	s := past.State{Process: process, Doubt: past.Expired}
	d.lookAt(process, func(t *track.Track) {
		nearby, doubt := eventsAround(t, at, near)
		s = past.State{Process: process, Doubt: doubt, Measured: true}
		for i, e := range nearby {
			_, bounded := e.Happened()
			s.Measured = s.Measured && bounded
			s.Assumed = s.Assumed || !bounded && e.Clock().Live()
			newest := i == len(nearby)-1
			switch {
			case newest && doubt != past.Undecided:
			case inForceAfter(e):
				s.Intervals = d.appendInterval(s.Intervals, e)
			case s.Doubt == "":
				s.Doubt = past.Gap
			}
			if doubt == "" && (e.Misdated() || i > 0 && e.Has(track.Stepped)) {
				s.Doubt = past.Skew
			}
		}
		if s.Doubt == past.Absent && d.forgottenTime(t).Meets(past.Instant(at)) {
			s.Doubt = past.Expired
		}
		if s.Doubt == "" && slices.ContainsFunc(d.watchersOf(t).contests, func(k event.Range) bool { return k.Lo <= at && at < k.Hi }) {
			s.Doubt = past.Gap
		}
	})
	return s
}

// eventsAround returns the events from one that surely happened by an instant to one that surely followed it.
// If there is no such event at either end, it says why.
func eventsAround(t *track.Track, at int64, near uint64) (events []track.At, doubt past.Doubt) {
	happened := func(e track.At) event.Range {
		when, _ := e.Happened()
		return when
	}
	first := t.At(max(t.SeekNear(0, at, near), t.Oldest()+1) - 1)
	last := first
	for happened(first).Hi > at && first.Pos() > t.Oldest() && last.Pos()-first.Pos() < mostNearby {
		first = first.Prev()
	}
	for happened(last).Lo <= at && t.IsReady(last.Pos()+1) && last.Pos()-first.Pos() < mostNearby {
		last = last.Next()
	}
	switch early, late := happened(first).Hi > at, happened(last).Lo <= at; {
	case last.Pos()-first.Pos() >= mostNearby:
		return nil, past.Skew
	case late && t.Silenced():
		doubt = past.Gap
	case late && !t.Closed():
		doubt = past.Undecided
	case early && t.Oldest() > 0:
		doubt = past.Expired
	case early || late:
		doubt = past.Absent
	}
	for pos := first.Pos(); pos <= last.Pos(); pos++ {
		events = append(events, t.At(pos))
	}
	return events, doubt
}

// appendInterval adds the one that is in force after e, unless it is the last already.
func (d *Detector) appendInterval(list []verdict.Interval, e track.At) []verdict.Interval {
	stream, seq := e.Opening().Name()
	if n := len(list); n > 0 && list[n-1].Stream == stream && list[n-1].Seq == seq {
		return list
	}
	end, err := d.endingAfter(stream, seq, e.Pos())
	track.Must(err)
	in := verdict.Interval{Stream: stream, Seq: seq, Start: e.Opening().Point().Time, Open: end.Open || !end.Known, State: e.State().Clone()}
	if !in.Open {
		in.End = end.Time
	}
	return append(list, in)
}
