package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Unsure is the time of held frames that were judged before a measurement had confirmed them, so that
// their violations would not be late. What is then shown of their clock goes here, and amends no event.
type Unsure struct {
	// Range is in labels, and begins at the event before them. from and to are their positions.
	event.Range
	from, to uint64
	// Open says that the measurement is still awaited.
	Open bool
	// Blind says that their own bounds allow their labels to be wrong by over epsilon.
	Blind bool
	// Bad says that nothing can confirm them any more, as after a step.
	Bad bool
	// Then is the measurement, if it put the clock elsewhere.
	Then *skew.Clock
}

// Unsure returns those that end after a label, in order.
func (t *Track) Unsure(after int64) []Unsure {
	i := len(t.unsure)
	for i > 0 && t.unsure[i-1].Hi > after {
		i--
	}
	return t.unsure[i:]
}

// UnsureAfter reports whether any process may have an Unsure that ends after a label.
func (s *Store) UnsureAfter(label int64) bool { return s.unsureTo > label }

// judgedTo returns the position up to which held frames have been let through.
func (t *Track) judgedTo() uint64 {
	if len(t.unsure) == 0 {
		return 0
	}
	return t.unsure[len(t.unsure)-1].to
}

// letThrough has the held events between two positions judged.
func (t *Track) letThrough(from, to uint64, blind bool) {
	labels := event.Range{Lo: t.At(max(from, t.floor+1) - 1).Label(), Hi: t.At(max(to-1, t.floor)).Label()}
	t.unsure = append(t.unsure, Unsure{Range: labels, from: from, to: to, Open: true, Blind: blind})
	t.store.unsureTo = max(t.store.unsureTo, labels.Hi)
}

// amendHeld is amend for events that were held, of which the oldest may have been let through.
func (t *Track) amendHeld(m mark) {
	for i := len(t.unsure) - 1; i >= 0 && t.unsure[i].to > m.from; i-- {
		switch u := &t.unsure[i]; {
		case u.from >= m.to:
		case m.bad:
			u.Bad = true
		default:
			u.Then = m.then
		}
	}
	if m.from = max(m.from, t.judgedTo()); m.from < m.to {
		t.amend(m)
	}
}

// settleUnsure closes those whose frames are no longer held, and forgets the ones that nothing speaks against.
func (t *Track) settleUnsure() {
	for i := len(t.unsure) - 1; i >= 0 && t.unsure[i].Open; i-- {
		u := &t.unsure[i]
		if u.Open = len(t.held) > 0 && t.held[0].from < u.to; !u.Open && !u.Bad && u.Then == nil {
			t.unsure = slices.Delete(t.unsure, i, i+1)
		}
	}
}

func (u *Unsure) visit(c *serial.Codec) {
	bounds.Visit(c, &u.Range, event.Range{})
	serial.Ints(c, &u.from, &u.to)
	c.Bools(&u.Open, &u.Blind, &u.Bad)
	serial.Optional(c, &u.Then, func(then *skew.Clock) { then.Visit(c, &skew.Clock{}, 0) })
}
