package pages

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Describe says when the process has events.
func (r *Reader) Describe() past.Process {
	return past.Process{
		Name: r.Name, Incarnation: r.Incarnation, Ended: r.Sealed, Expired: r.oldest, Kept: r.end - r.oldest,
		First: r.at(r.oldest).label, Newest: r.Newest,
	}
}

// Excerpt finds the events of a period, from the one that opened the state in force at its start.
func (r *Reader) Excerpt(s past.Selection) (x past.Excerpt, holes past.Holes) {
	x = past.Excerpt{Process: r.Name, First: r.after(s.From - 1), End: r.end}
	before := r.at(r.after(s.From) - 1)
	switch o, known := before.state(); {
	case !before.kept() && r.oldest > 0:
		holes.Expired = s.Clip(past.Between(past.Earliest, r.at(r.oldest).label))
	case !before.kept():
		holes.Expired = s.Clip(r.forgottenTime())
	case known && (s.Bracketed || r.inForceAfter(&before)):
		opener, kept := r.opener(&before, &o)
		x.First = min(x.First, opener)
		if !kept && !s.Bracketed {
			holes.Expired = past.Between(o.Start, r.at(r.oldest).label)
		}
	case s.Bracketed || r.isMemberAfter(&before, s.From):
		// With no event, a member whose state is unknown would pass for none.
		x.First = min(x.First, before.pos)
	}
	if s.To < past.Latest {
		x.End = max(r.after(s.To-1), x.First)
	}
	if x.End == r.end && !r.Sealed {
		holes.Await(s.Clip(past.Between(r.Newest, past.Latest)))
	}
	if s.Bracketed {
		x.End = min(x.End+1, r.end)
	}
	if x.First < x.End {
		r.introduce(&x, s)
	}
	return x, holes
}

// introduce adds what an excerpt's events do not show by themselves.
func (r *Reader) introduce(x *past.Excerpt, s past.Selection) {
	first := r.at(x.First)
	x.Time, x.Marks, x.Opener = first.label, r.MarksFrom(x.First), r.expiredOpener(&first)
	if !s.Bracketed && s.From > 0 {
		x.Marks = append(x.Marks, past.Mark{First: x.First, Last: x.First, Standing: event.Standing{Since: s.From}})
	}
}

// doubtBefore returns all that the judge knew of the clock before an event, or nil if that begins its incarnation.
func (r *Reader) doubtBefore(e *saved) (doubt *event.Doubt) {
	if r.err == nil && e.Seq > 1 {
		doubt, r.err = column.DoubtBefore(e.page.chunk.Memo, e.page.chunk.Frames, e.row)
	}
	return doubt
}

// expiredOpener returns the event that set the state at another, or nil if that is kept.
func (r *Reader) expiredOpener(e *saved) *event.Frame {
	o, known := e.state()
	if !known {
		return nil
	}
	if _, kept := r.opener(e, &o); kept {
		return nil
	}
	var encoder event.Encoder
	encoder.Add(&event.Event{Stream: o.Stream.Stream, Seq: o.Seq, Time: o.Time, HasState: true, State: o.State})
	return new(encoder.Cut(nil))
}

// isMemberAfter reports whether the process is still in its groups at a label, given its last event until then.
func (r *Reader) isMemberAfter(e *saved, label int64) bool {
	until, lapsed := r.lapseAfter(e.pos)
	return e.facts&event.IsLast == 0 && (!lapsed || label < until)
}

// forgottenTime is that in which a process may have had events, before its name was forgotten and came back.
func (r *Reader) forgottenTime() past.Period {
	if r.Forgotten <= past.Earliest {
		return past.Period{}
	}
	return past.Between(past.Earliest, min(r.Forgotten+1, r.at(r.oldest).label))
}

// MarksFrom lists what an export that begins at a position must show beside its events, in no order.
func (r *Reader) MarksFrom(pos uint64) (marks []past.Mark) {
	if doubt := r.doubtBefore(new(r.at(pos))); doubt != nil {
		marks = append(marks, past.Mark{First: pos, Last: pos, Standing: event.Standing{Doubt: doubt}})
	}
	for _, l := range r.Marks.Lapses {
		marks = append(marks, past.Mark{First: l.Events - 1, Last: l.Events - 1, Standing: event.Standing{Left: l.Until}})
	}
	for _, c := range r.Marks.Contests {
		// No reader takes a later time.
		k := event.Range{Lo: min(c.Lo, event.MaxTime), Hi: min(c.Hi, event.MaxTime)}
		marks = append(marks, past.Mark{First: r.lastBy(k.Lo), Last: r.lastBy(k.Hi), Standing: event.Standing{Contested: k}})
	}
	return marks
}
