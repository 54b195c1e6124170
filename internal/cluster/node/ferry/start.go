package ferry

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A new rule needs a process only from about its own date. To copy all that the home keeps would fill the
// importer's disk budget. So a home that has much to send first lets the importer say from when it is needed.

// date is the importer's side.
func (im *Importer) date(behind places) {
	var processes []string
	for process, place := range behind {
		if place.Need == nil && !place.Relay {
			processes = append(processes, process)
		}
	}
	for i, need := range im.needsOf(processes) {
		behind[processes[i]] = Place{Need: &need}
	}
}

// needsOf allows for any process being a relay too.
func (im *Importer) needsOf(processes []string) []copying.Need {
	layout, _ := im.Layout()
	needs := im.Group.Machine.Needs(processes, func(process string) bool { return layout.MayPair(im.Shard, process) })
	if len(needs) > 0 {
		undecided := im.undecided().From
		for i := range needs {
			needs[i].From = min(needs[i].From, undecided)
		}
	}
	return needs
}

// needless reports whether a process that left at a time is of no concern.
func needless(need copying.Need, leftAt int64) bool { return !need.Named && leftAt < need.From }

// skipUnneeded is the home's side. It moves past the events from before the need, or leaves the reading for the next round.
func (b *backlog) skipUnneeded(from Place, end uint64, expired bool) {
	switch need := from.Need; {
	case b.pos >= end || from.Last != Mark{} && end-b.pos <= event.KeyEvents && !expired:
	case need == nil:
		b.more = from.Undated
	case need.From <= math.MinInt64/2:
	case needless(*need, b.machine.LeftAt(b.process)[0]):
		b.pos = end
	default:
		// A jump goes to the start of a chunk, so a short one would repeat events.
		if pos := b.machine.Preceding(b.process, need.From); pos >= b.pos+event.KeyEvents {
			b.pos = pos
		}
	}
}
