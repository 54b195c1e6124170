package track

import "github.com/skewmon/skewmon/internal/model/event"

// LastByFar is LastBy for a label that may be hours old. It reckons the place from the rate of
// the process's events, and so reads a few chunks from History where LastBy would read dozens.
func (t *Track) LastByFar(label int64) uint64 {
	newest := t.Ready(t.ready - 1)
	if !newest.OK() || label >= newest.Label()-2*event.KeyTime || newest.Pos() == t.floor {
		return t.LastBy(label)
	}
	guess := max(min(newest.Chunk.base, newest.Pos()-1), t.floor)
	for range 2 {
		perEvent := float64(max(newest.Label()-t.At(guess).Label(), 1)) / float64(newest.Pos()-guess)
		back := (float64(newest.Label()) - float64(label)) / perEvent
		guess = newest.Pos() - uint64(min(max(back, 1), float64(newest.Pos()-t.floor)))
	}
	return max(t.SeekNear(t.floor, label, guess), t.floor+1) - 1
}

// Reached is the label of the process's newest event, to within leastMove. It reads no event.
func (t *Track) Reached() int64 { return t.stride.label }
