package senders

import (
	"errors"

	"github.com/skewmon/skewmon/internal/base/serial"
)

// Visit saves the table, or restores it to a new one.
func (t *Table) Visit(c *serial.Codec) {
	serial.Ints(c, &t.now)
	t.tombstones.Visit(c)
	serial.Slice(c, &t.all, func(s **Sender) {
		if c.Reading() {
			*s = new(Sender)
		}
		(*s).visit(c)
	})
	if !c.Reading() {
		return
	}
	for id, s := range t.all {
		s.info.ID, t.byName[s.Name] = uint32(id), s
	}
}

func (s *Sender) visit(c *serial.Codec) {
	c.String(&s.Name)
	c.Bools(&s.info.Sealed, &s.GivenUp, &s.Slewing)
	s.stride.visit(c)
	serial.Ints(c, &s.info.Incarnation, &s.info.NextSeq, &s.info.Events, &s.info.Asked)
	serial.Ints(c, &s.spent, &s.keyEvents, &s.keyFrames)
	serial.Ints(c, &s.heard, &s.contestedUntil)
	serial.Ints(c, &s.First, &s.Began, &s.Newest, &s.ContestedTo, &s.SkipTo)
	serial.Slice(c, &s.runs, func(r *run) {
		serial.Ints(c, &r.incarnation, &r.seq, &r.pos, &r.opening)
		serial.Ints(c, &r.first)
		if c.Since(serial.Seventh) {
			c.Bools(&r.ousts)
		}
	})
	// The sixth release did not note how an incarnation ended, so any of them may live on.
	for i := 1; !c.Since(serial.Seventh) && i < len(s.runs); i++ {
		s.runs[i].ousts = s.runs[i].incarnation != s.runs[i-1].incarnation
	}
	s.Marks.visit(c)
	if s.spent < 0 || s.spent >= len(s.runs) {
		c.Fail(errors.New("a process has no events"))
	}
}
