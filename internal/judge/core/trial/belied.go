package trial

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// belied reports whether a message within the group has contradicted the offset of either clock's process.
func (j *Judge) belied(a, b *clock.Clock) bool {
	_, first := slices.BinarySearch(j.Belied, a.Name)
	_, second := slices.BinarySearch(j.Belied, b.Name)
	return first || second
}

// compare is clock.Compare without such offsets.
func (j *Judge) compare(a, b *clock.Clock, lead int64) (clock.Order, clock.Basis) {
	if len(j.Belied) > 0 && j.belied(a, b) {
		a = a.Unclaimed()
	}
	return clock.Compare(a, b, lead, j.Epsilon)
}

// Difference is clock.Difference without them.
func (j *Judge) Difference(a, b *clock.Clock) (event.Range, clock.Basis) {
	if len(j.Belied) > 0 && j.belied(a, b) {
		a = a.Unclaimed()
	}
	return clock.Difference(a, b, j.Epsilon)
}
