package clock

import (
	"cmp"
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Doubt returns what an export that begins at the next event must carry, to be judged as the whole stream is.
func (f *Follower) Doubt() *event.Doubt { return &event.Doubt{Clock: new(event.ClockState(*f))} }

// Seeded returns the follower of a stream that begins with an export's doubt, which may be nil.
// Earlier releases wrote their evidence in place of a follower's state, and each piece becomes a sign.
func Seeded(d *event.Doubt) (f Follower) {
	switch {
	case d == nil:
		return f
	case d.Clock != nil:
		return Follower(*d.Clock)
	}
	f.Unexplained = d.Stepped
	if out := (event.Range{Lo: d.OutLo, Hi: d.OutHi}); out != (event.Range{}) {
		f.Unexplained, f.Shift = out.Mid(), out.Mid()
	}
	f.Place = cmp.Or(f.Unexplained, d.Gained)
	if d.Ahead > 0 {
		// No arrival has this period, so the lead lasts through the first one's.
		f.Place, f.Period, f.Lead = max(f.Place, d.Ahead), -1, d.Ahead
		f.Unexplained = cmp.Or(f.Unexplained, d.Ahead)
	}
	if d.Dragged > 0 {
		// Its senders are not known, so none can answer for them all.
		f.Drag, f.Draggers = d.Dragged, math.MaxUint64
	}
	for _, early := range d.Early {
		f.Drag, f.Draggers = max(f.Drag, early.By), f.Draggers|bitOf(early.Process)
	}
	for _, shown := range d.Shown {
		f.Drag, f.Draggers = event.MaxTime, f.Draggers|bitOf(shown.Witness)
	}
	return f
}
