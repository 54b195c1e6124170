package senders

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Marks are what the shard has decided about a process's time. Its events do not show that, so readers of the past need them.
// Each list is oldest first, and a mark is kept for as long as any event that it concerns.
type Marks struct {
	Lapses   []Lapse
	Contests []Contest
}

// Lapse says that the shard gave up on a process which had saved so many Events. It stayed in its groups Until a label.
type Lapse struct {
	Events uint64
	Until  int64
}

// Contest is a range of labels in which two live processes held one name.
type Contest struct {
	event.Range
	// over, unless it is 0, is a position from which all events are later.
	over uint64
}

// Clone returns marks that later calls do not change.
func (m *Marks) Clone() Marks { return Marks{slices.Clone(m.Lapses), slices.Clone(m.Contests)} }

// NoteLeft records a lapse after the sender's newest event.
func (s *Sender) NoteLeft(until int64) {
	s.Marks.Lapses = append(s.Marks.Lapses, Lapse{s.info.Events, until})
}

// NoteContest records contested time, as part of the newest if they touch.
func (s *Sender) NoteContest(from, to int64) {
	all := s.Marks.Contests
	if n := len(all) - 1; n >= 0 && all[n].Lo <= to && from <= all[n].Hi {
		all[n] = Contest{Range: event.Range{Lo: min(all[n].Lo, from), Hi: max(all[n].Hi, to)}}
		return
	}
	s.Marks.Contests = append(s.Marks.Contests, Contest{Range: event.Range{Lo: from, Hi: to}})
}

// expireMarks drops those that concern only the events before a position.
func (s *Sender) expireMarks(first uint64) {
	m := &s.Marks
	m.Lapses = slices.DeleteFunc(m.Lapses, func(l Lapse) bool { return l.Events <= first })
	for i := range m.Contests {
		if c := &m.Contests[i]; c.over == 0 && c.Hi < s.Newest {
			c.over = s.info.Events
		}
	}
	m.Contests = slices.DeleteFunc(m.Contests, func(c Contest) bool { return c.over != 0 && c.over <= first })
}

func (m *Marks) visit(c *serial.Codec) {
	serial.Slice(c, &m.Lapses, func(l *Lapse) {
		serial.Ints(c, &l.Events)
		serial.Ints(c, &l.Until)
	})
	serial.Slice(c, &m.Contests, func(k *Contest) {
		serial.Ints(c, &k.Lo, &k.Hi)
		serial.Ints(c, &k.over)
	})
}
