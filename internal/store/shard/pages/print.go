package pages

import "github.com/skewmon/skewmon/internal/model/copying"

// Print returns that of the event at a position, or nil if it is not kept.
func (r *Reader) Print(pos uint64) *copying.Print {
	e := r.at(pos)
	if !e.kept() {
		return nil
	}
	opened, known := e.state()
	p := copying.PrintOf(e.Time, opened.State, known)
	p.Label = e.label
	return p
}

// After returns the position and the label of the first event whose label is past another's, if its reading is too.
// It then cannot be a resend of that one, nor of any before it.
func (r *Reader) After(last *copying.Print) (pos uint64, label int64) {
	if e := r.at(r.after(last.Label)); last.Label != 0 && e.kept() && e.Time > last.Time {
		return e.pos, e.label
	}
	return 0, 0
}
