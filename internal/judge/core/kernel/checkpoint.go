package kernel

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// Visit saves or restores it, between steps.
func (m *Mark) Visit(c *serial.Codec) {
	serial.Ints(c, &m.Old, &m.Begin, &m.Limit)
	m.New = m.Old
}

// Visit saves or restores it, between steps.
func (s *Set) Visit(c *serial.Codec) {
	serial.Slice(c, (*[]uint32)(s), func(word *uint32) { serial.Ints(c, word) })
}

// VisitSeats saves who has which seat, or admits them to a new kernel in the same order. It precedes the kernel's Visit.
// place gives a process's track, and the rule's slot in that.
func VisitSeats(c *serial.Codec, k Kernel, place func(process int32) (*column.Track, int)) {
	r := k.Base()
	for m := range c.Len(len(r.Members)) {
		member, _ := vacantSeat()
		if !c.Reading() {
			member = r.Members[m]
		}
		serial.Ints(c, &member.Process)
		if !c.Reading() {
			continue
		}
		if member.Process != nobody {
			member.Track, member.Slot = place(member.Process)
		}
		k.Admit(member)
	}
	serial.Slice(c, &r.free, func(m *int32) { serial.Ints(c, m) })
}

// Visit saves or restores it, between steps.
func (r *Roster) Visit(c *serial.Codec) {
	for m := range r.Members {
		member := &r.Members[m]
		r.Marks[m].Visit(c)
		serial.Ints(c, &member.Since)
		serial.Slice(c, &member.Away, func(a *Absence) {
			serial.Ints(c, &a.Lo, &a.Hi)
			c.Bools(&a.Unlisted)
			if c.Since(serial.Seventh) {
				serial.Ints(c, &a.Dropped)
			}
		})
		if c.Since(serial.Seventh) {
			member.visitNamings(c)
		} else {
			member.inferNamings(r.Rule)
		}
	}
	if !c.Since(serial.Seventh) {
		// It listed the stretches that one version of a rule handed to the next.
		serial.Slice(c, new([]string), func(key *string) { c.String(key); c.Bools(new(bool)) })
	}
	r.Behind.Visit(c)
	r.Held.Visit(c)
	r.Passed.Visit(c)
	serial.Ints(c, &r.Waited, &r.Hold, &r.Front, &r.Heard)
}
