package clock

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// An early message shows, by its receiver's offset, that the sender was ahead of true time by some lead. The receiver keeps the greatest
// few for good, since one may contradict the sender's own offset, and a later message that seems in time may only have been slower.
//
// Memos have no other room for them, so they take the places of the early senders' names. Each keeps the high half of a name.
// The low half is the lead, as the exponent and the first bits of a float32, rounded down.

const leadBits, leadShift = 0xffff, 13

// The least exponent that is kept is that of 1.
var leadBase = math.Float32bits(1)

func withLead(sender Name, lead int64) Name {
	return sender&^leadBits | min((math.Float32bits(float32(lead))-leadBase)>>leadShift, leadBits)
}

func leadIn(entry Name) int64 {
	return int64(min(math.Float32frombits(leadBase+(entry&leadBits)<<leadShift), event.MaxTime))
}

// noteLead keeps the list in falling order of leads.
func (f *Follower) noteLead(sender Name, lead int64) {
	entry := event.EarlySender{Name: withLead(sender, lead), Until: event.MaxTime}
	// Any that lapse are from before its first offset.
	list := slices.DeleteFunc(f.Early[:], func(e event.EarlySender) bool { return e.Until != event.MaxTime })
	i := slices.IndexFunc(list, func(e event.EarlySender) bool { return e.Name&^leadBits == sender&^leadBits })
	if i < 0 {
		i = len(f.Early) - 1
	}
	if entry.Name&leadBits > f.Early[i].Name&leadBits {
		f.Early[i] = entry
		slices.SortStableFunc(f.Early[:], func(a, b event.EarlySender) int { return cmp.Compare(b.Name&leadBits, a.Name&leadBits) })
	}
}

// belies reports whether a message from the other's process has contradicted the two offsets.
func (c *Clock) belies(other *Clock) bool { return c.leadOf(other) > max(other.Offset.Hi, 0) }

// leadOf returns that of the other's process, for a clock that Claims, or 0 if it is not among the greatest.
func (c *Clock) leadOf(other *Clock) int64 {
	for _, entry := range c.Early {
		if entry != 0 && entry&^leadBits == other.Name&^leadBits {
			return leadIn(entry)
		}
	}
	return 0
}
