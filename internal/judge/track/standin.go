package track

import "github.com/skewmon/skewmon/internal/model/event"

// A process is judged from its first event. If that has expired before another store could copy it, the copy begins with
// a stand-in, which says only that the process was there. It has number 0, so no stamp can name it, and no walk passes through it.

// StandIn returns such a frame for a label, with its Offer.Foreign. The stream's real events must follow with theirs.
func StandIn(stream event.Stream, label int64) (f event.Frame, foreign []byte) {
	var e event.Encoder
	e.Add(&event.Event{Stream: stream, Seq: 1, Time: label, Gap: true})
	f = e.Cut(nil)
	f.Seq = 0
	return f, []byte{standInMark}
}

// originBy returns the latest event with which a chain may have begun by a label. Where a stand-in
// hides that, it is the first real one, since only that says whether the process gives stamps.
func (t *Track) originBy(label int64) At {
	e := t.At(t.LastBy(label))
	if e.OK() && e.Seq() == 0 {
		return e.Next()
	}
	return e
}

// standInMark is no memo's version.
const standInMark = 0xfe

// admitStandIn takes one only if the process is away, and it follows all that is here. Another session may have overtaken it.
func (t *Track) admitStandIn(f *event.Frame) Result {
	info, begun := t.Info()
	label, follows := FirstLabel(decodable(f))
	err := t.store.Guard(func() {
		follows = follows && (!begun || t.sealed && f.Incarnation > info.Incarnation && label > t.At(t.count-1).Label())
	})
	switch {
	case err != nil:
		return Result{Status: Failed, Err: err}
	case !follows:
		return Result{Status: Duplicate}
	}
	return t.accepts(f)
}

// decodable returns a frame that an unpacker takes, in place of a stand-in.
func decodable(f *event.Frame) *event.Frame {
	if f.Seq > 0 {
		return f
	}
	numbered := *f
	numbered.Seq = 1
	return &numbered
}
