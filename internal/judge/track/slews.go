package track

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// keptSlews is how many are remembered apart. Beyond that the nearest are joined.
	keptSlews = 16
	// slewTail is how long after a slew a frame may yet come whose sender was last heard in it.
	slewTail = int64(time.Hour)
)

// Slews returns the labels in which measured frames have shown the cluster's time to run slow, in order.
func (s *Store) Slews() []event.Range { return s.slews }

// NoteSlew takes in a saved frame. If the time ran slow at it or the one before, it may have all the while between.
func (s *Store) NoteSlew(o *Offer) {
	m, t := &o.Frame.Measured, o.Track
	if m.N == 0 || !m.Slewing && (len(s.slews) == 0 || m.Arrived-slewTail > s.slews[len(s.slews)-1].Hi) {
		return
	}
	first := t.At(o.Pos)
	if before := first.Prev(); before.OK() && !first.Has(Break) {
		first = before
	}
	if m.Slewing || first.Clock().Slewing {
		s.addSlew(event.Range{Lo: first.Label(), Hi: t.At(t.count - 1).Label()})
	}
}

func (s *Store) addSlew(r event.Range) {
	from := 0
	for from < len(s.slews) && s.slews[from].Hi < r.Lo {
		from++
	}
	to := from
	for ; to < len(s.slews) && s.slews[to].Lo <= r.Hi; to++ {
		r = event.Range{Lo: min(r.Lo, s.slews[to].Lo), Hi: max(r.Hi, s.slews[to].Hi)}
	}
	if s.slews = slices.Replace(s.slews, from, to, r); len(s.slews) <= keptSlews {
		return
	}
	nearest := 0
	for i := range keptSlews {
		if s.slews[i+1].Lo-s.slews[i].Hi < s.slews[nearest+1].Lo-s.slews[nearest].Hi {
			nearest = i
		}
	}
	s.addSlew(event.Range{Lo: s.slews[nearest].Hi, Hi: s.slews[nearest+1].Lo})
}
