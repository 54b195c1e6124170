package track

import "github.com/skewmon/skewmon/internal/model/event"

// After a restore, a copy may hold events that their own store has lost, and the sender may put later ones under
// their numbers. The copy then takes those as a new run. From then on a number names the newer event, as it does there.
// That holds for a sealed copy too, since its own store has then lost the seal as well.

// Renumbering returns the Offer.Foreign of such a run's first frame.
func Renumbering() []byte { return []byte{renumberingMark} }

// renumberingMark is no memo's version.
const renumberingMark = 0xff

// renumbers reports whether a frame under a used number is news: later than the last event, and not
// the one that has its number. So it is taken only once, and a resend never is.
func (t *Track) renumbers(f *event.Frame) bool {
	var d event.Decoder
	info, begun := t.Info()
	if d.Open(f); !begun || f.Incarnation != info.Incarnation || f.Seq >= info.NextSeq || !d.Next() {
		return false
	}
	time := d.Event().Time
	if time <= t.At(t.count-1).Point().Time {
		return false
	}
	if pos, saved := t.Position(f.Incarnation, f.Seq); saved && pos >= t.floor {
		return t.At(pos).Point().Time != time
	}
	return time > t.peak
}

// admitRenumbered is admit for a Renumbering.
func (t *Track) admitRenumbered(f *event.Frame) Result {
	news := false
	if err := t.store.Guard(func() { news = t.renumbers(f) }); err != nil {
		return Result{Status: Failed, Err: err}
	}
	if !news {
		return t.admit(f, false)
	}
	return t.accepts(f)
}

// runOf is locate for an event that is at hand, whose number may have been used again.
func (e At) runOf() *run {
	t, incarnation := e.Track(), e.Chunk.incarnation
	for i := len(t.runs) - 1; i >= 0 && t.runs[i].incarnation >= incarnation; i-- {
		if r := &t.runs[i]; r.incarnation == incarnation && r.seq <= e.Seq() && r.pos <= e.Pos() {
			return r
		}
	}
	return nil
}

// numbersRise reports whether the numbers of e's incarnation give the order of its events.
func (e At) numbersRise() bool { return e.Chunk.incarnation >= e.Track().risesFrom }
