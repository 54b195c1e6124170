package track

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A label may be hours old. Its place is then reckoned from the rate of the process's events,
// which reads a few chunks from History where a search would read dozens.

// Far reports whether a label is so old.
func (t *Track) Far(label int64) bool {
	return t.ready > t.floor+1 && label != math.MinInt64 && label < t.Reached()-2*event.KeyTime
}

// SeekFar is Seek for a label that may be Far.
func (t *Track) SeekFar(pos uint64, label int64) uint64 {
	if !t.Far(label) {
		return t.Seek(pos, label)
	}
	newest := t.At(t.ready - 1)
	guess := max(min(newest.Chunk.base, newest.Pos()-1), t.floor)
	for range 2 {
		perEvent := float64(max(newest.Label()-t.At(guess).Label(), 1)) / float64(newest.Pos()-guess)
		back := (float64(newest.Label()) - float64(label)) / perEvent
		guess = newest.Pos() - uint64(min(max(back, 1), float64(newest.Pos()-t.floor)))
	}
	return t.SeekNear(pos, label, guess)
}

// LastByFar is LastBy for a label that may be Far.
func (t *Track) LastByFar(label int64) uint64 {
	if !t.Far(label) {
		return t.LastBy(label)
	}
	return max(t.SeekFar(t.floor, label), t.floor+1) - 1
}

// Reached is the label of the process's newest event, to within leastMove. It reads no event.
func (t *Track) Reached() int64 { return t.stride.label }
