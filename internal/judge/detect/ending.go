package detect

import (
	"sort"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Ending is how far an interval is known to reach.
type Ending = past.Ending

// Ending finds the end of the interval that an event opened. It reads few events
// however long the interval is, and changes no later verdict.
func (d *Detector) Ending(stream event.Stream, seq uint64) (Ending, error) {
	return d.endingAfter(stream, seq, 0)
}

// endingAfter is Ending for an interval that is known to be in force after a position.
func (d *Detector) endingAfter(stream event.Stream, seq, pos uint64) (end Ending, err error) {
	opening, saved := d.Position(stream, seq)
	if !saved {
		return end, nil
	}
	t := d.store.Lookup(stream.Process)
	err = d.store.Guard(func() {
		after := t.At(firstAfter(t, max(opening+1, pos+1, t.Oldest()), stream, seq))
		last := t.At(t.Oldest() + t.After(t.Oldest()) - 1)
		if after.OK() {
			last = after.Prev()
		}
		if !last.OK() {
			return
		}
		if after.OK() && !after.Has(track.Break) {
			if next, _ := after.Name(); next == stream {
				last = after
			}
		}
		end = Ending{Known: true, Open: !after.OK() && !t.Closed(), Time: last.Peak(opening), Label: last.Label()}
		if !end.Open && (!after.OK() || last.Pos() != after.Pos()) {
			_, end.Final = last.Name()
		}
	})
	return end, err
}

// firstAfter returns the first position from pos on after whose event the interval
// is no longer in force. It gallops, since most intervals are short.
func firstAfter(t *track.Track, pos uint64, stream event.Stream, seq uint64) uint64 {
	over := func(pos uint64) bool {
		e := t.At(pos)
		if !e.OK() || e.Has(track.Unknown) {
			return true
		}
		inForce, opened := e.Opening().Name()
		return inForce != stream || opened != seq
	}
	step := uint64(1)
	for !over(pos + step - 1) {
		pos, step = pos+step, 2*step
	}
	return pos + uint64(sort.Search(int(step-1), func(i int) bool { return over(pos + uint64(i)) }))
}
