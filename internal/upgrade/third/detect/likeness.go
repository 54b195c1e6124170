package detect

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// Likeness tells an event from another that was saved under its number.
type Likeness struct {
	Pos  uint64
	Time int64
	// State is in force after the event, if it is Known.
	State event.State
	Known bool
}

// LikenessOf reports whether the event is kept.
func (d *Detector) LikenessOf(stream event.Stream, seq uint64) (l Likeness, kept bool) {
	pos, saved := d.Position(stream, seq)
	if !saved {
		return l, false
	}
	// If History fails, Step reports it.
	_ = d.store.Guard(func() { l, kept = likeness(d.store.Lookup(stream.Process).At(pos)) })
	return l, kept
}

// FirstLater finds where a stream's events up to a number come to be later than a time, if the last of them is.
func (d *Detector) FirstLater(stream event.Stream, seq uint64, time int64) (l Likeness, found bool) {
	t := d.store.Lookup(stream.Process)
	if t == nil {
		return l, false
	}
	from, end := max(t.Beyond(stream.Incarnation, 0), t.Oldest()), t.Beyond(stream.Incarnation, seq)
	later := func(i int) bool { return t.At(from+uint64(i)).Point().Time > time }
	// If History fails, Step reports it.
	_ = d.store.Guard(func() {
		if n := int(end - from); end > from && later(n-1) {
			l, found = likeness(t.At(from + uint64(sort.Search(n, later))))
		}
	})
	return l, found
}

func likeness(e track.At) (l Likeness, kept bool) {
	if !e.OK() {
		return l, false
	}
	if l = (Likeness{Pos: e.Pos(), Time: e.Point().Time, Known: !e.Has(track.Unknown)}); l.Known {
		l.State = e.State()
		l.State.Values = slices.Clone(l.State.Values)
	}
	return l, true
}
