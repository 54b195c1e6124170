package stretch

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// A pair's stretch may have lasted from any of its first squares to any of its last. The corners of the box around
// them will not do: where both sides change at about one time, a corner need be no witness, and can reach any distance.

// entrance is a square of a live stretch that no other comes before on both sides.
type entrance struct {
	first  [2]uint64
	origin [2]track.Moments
	of     *stretch
	// lasted says that a row has ended that may be long enough after it.
	lasted bool
}

func noLater(a, b [2]uint64) bool { return a[0] <= b[0] && a[1] <= b[1] }

// enter notes a witness's square if its stretch can have begun there.
func (t *Tracker) enter(square *row, w *Witness) {
	p, lasted := &t.pair, false
	t.Work += len(p.entrances) / 8
	for i := range p.entrances {
		if e := &p.entrances[i]; e.of == square.of {
			if noLater(e.first, square.first) {
				return
			}
			lasted = lasted || e.lasted
		}
	}
	p.entrances = slices.DeleteFunc(p.entrances, func(e entrance) bool { return e.of == square.of && noLater(square.first, e.first) })
	p.entrances = append(p.entrances, entrance{first: square.first, of: square.of, lasted: lasted})
	for side := range 2 {
		p.entrances[len(p.entrances)-1].origin[side].Set(w.Cites[side].Start)
	}
}

// leave measures a stretch up to the end of a row that will grow no more.
func (t *Tracker) leave(pair Pair, r *row) {
	if s := r.of; s == t.pair.current && (t.cutOff(pair, s, 0) || t.cutOff(pair, s, 1)) {
		s.doubt = unseen
	}
	if !r.of.needsProof() {
		return
	}
	t.Work += len(t.pair.entrances) / 8
	for i := range t.pair.entrances {
		if e := &t.pair.entrances[i]; e.of == r.of && !e.lasted && noLater(e.first, r.last) {
			e.lasted = t.mayOutlast(pair, e, r, 0) && t.mayOutlast(pair, e, r, 1)
		}
	}
}

// mayOutlast reports whether one side's last interval in a row may have ended long enough after an entrance.
func (t *Tracker) mayOutlast(pair Pair, e *entrance, r *row, side int) bool {
	end := pair.Track(side).At(r.last[side])
	if !end.OK() {
		// It has expired, while the pair leapt over the other side's gap.
		return e.of.To-e.of.From+e.of.slack+t.Drift >= t.Length
	}
	if t.pair.seen[side] > end.Pos() {
		end = closing(end)
	}
	return e.origin[0].MayHavePassed(end, &t.Duration) && e.origin[1].MayHavePassed(end, &t.Duration)
}

// forget drops the entrances of a stretch that has no row left, and reports whether it may have lasted.
func (p *pair) forget(s *stretch) (lasted bool) {
	p.entrances = slices.DeleteFunc(p.entrances, func(e entrance) bool {
		lasted = lasted || e.of == s && e.lasted
		return e.of == s
	})
	return lasted
}
