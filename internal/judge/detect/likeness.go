package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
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
	_ = d.store.Guard(func() {
		e := d.store.Lookup(stream.Process).At(pos)
		if kept = e.OK(); kept {
			l = Likeness{Pos: pos, Time: e.Point().Time, Known: !e.Has(track.Unknown)}
		}
		if l.Known {
			l.State = e.State()
			l.State.Values = slices.Clone(l.State.Values)
		}
	})
	return l, kept
}
