package pages

import "github.com/skewmon/skewmon/internal/model/copying"

// Print returns that of the event at a position, or nil if it is not kept.
func (r *Reader) Print(pos uint64) *copying.Print {
	e := r.at(pos)
	if !e.kept() {
		return nil
	}
	opened, known := e.state()
	return copying.PrintOf(e.Time, opened.State, known)
}
