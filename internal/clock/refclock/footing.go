package refclock

import (
	"hash/crc32"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// footing is what an HTTP sender's events can rely on, if they were made after it had one answer.
type footing struct {
	floors Floors
	// heardAt is the sender's instant by which it came.
	heardAt int64
	// since counts the events that were sent after it, which it did not acknowledge.
	since tally
}

func (a *footing) visit(c *serial.Codec) {
	if serial.Ints(c, &a.floors.n); a.floors.n < 0 || a.floors.n > event.MaxBounds {
		a.floors.n = 0
	}
	for i := range a.floors.refs[:a.floors.n] {
		h := &a.floors.refs[i]
		serial.Ints(c, &h.ref)
		serial.Ints(c, &h.best, &h.bestAt, &h.newest)
	}
	serial.Ints(c, &a.heardAt)
	serial.Slice(c, (*[]count)(&a.since), func(n *count) { serial.Ints(c, &n.slot, &n.events) })
}

// tally has no fewer events for a process than it sent. Processes share tallySlots counts, so that a ticket stays small.
type tally []count

type count struct{ slot, events uint64 }

const tallySlots = 128

func slotOf(process string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(process)) % tallySlots) }

// of returns a slot's count, which it adds if it is missing.
func (t *tally) of(slot uint64) *uint64 {
	i := slices.IndexFunc(*t, func(n count) bool { return n.slot == slot })
	if i < 0 {
		i, *t = len(*t), append(*t, count{slot: slot})
	}
	return &(*t)[i].events
}

// plus returns the sum of two tallies.
func (t tally) plus(o tally) tally {
	sum := slices.Clone(t)
	for _, n := range o {
		*sum.of(n.slot) += n.events
	}
	return sum
}
