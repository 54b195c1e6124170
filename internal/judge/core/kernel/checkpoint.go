package kernel

import (
	"github.com/skewmon/skewmon/internal/base/serial"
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

// Visit saves or restores it, between steps.
func (r *Roster) Visit(c *serial.Codec) {
	for m := range r.Members {
		r.Marks[m].Visit(c)
		serial.Ints(c, &r.Members[m].seen, (*int64)(&r.Members[m].movedAt))
	}
	r.Behind.Visit(c)
}
