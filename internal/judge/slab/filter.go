package slab

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Filter is what a join knows of its rule and its pair of processes.
type Filter struct {
	// Chains has the newest chain of messages found from each side to the other, or is nil.
	Chains *[2]track.Chain
	// Near is how far apart the classes of two states that match can be.
	Near rules.Class
	// Refute says that clock bounds may set intervals apart, and Stormy that unlikely violations may fold.
	Refute, Stormy bool
}

// PlainlyBefore reports whether end, of side s, closes an interval, and it takes no
// walk to see that it came before the other side's opening. With direct it also looks
// for a message straight from the one to the other.
func (f Filter) PlainlyBefore(s int, end, opening track.At, direct bool) bool {
	if !end.Has(track.Opens) {
		return false
	}
	if order := track.Compare(end, opening); order == track.After || order == track.Before && f.Refute {
		return order == track.Before
	}
	return f.Chains != nil && f.Chains[s].Orders(end, opening) || direct && track.Heard(end, opening)
}

// siftAll sifts a tile's candidates. Where bounds are wide, a direct message settles nine in ten.
func (s *Slab) siftAll(t *tile, near []candidate) {
	s.work += len(near) / 4
	if len(near) > 0 && !s.opened {
		s.openInboxes()
	}
	for _, c := range near {
		at := [2]int{t.first[0] + int(c.filed()), t.first[1] + int(c.probe())}
		// Which side comes first is random, and an index costs less than a branch.
		first := uint64(int64(t.sides[1].side)-1+t.sides[1].keys[at[1]].Since(s.index.filed[c.filed()])) >> 63
		earlier, y, later, opening := t.sides[first], at[first], t.sides[first^1], at[first^1]
		if opening >= later.next && !later.hasHeard(opening, earlier, y+1) {
			s.sift(earlier, y, later, opening)
		}
	}
}

// sift adds a stop to the slab, unless it takes no walk to see that the interval in force
// after event y did not overlap one that opens later.
func (s *Slab) sift(earlier *stretch, y int, later *stretch, opening int) {
	if !later.opens(opening) || !rules.Meet(rules.Class(earlier.keys[y].Class()), rules.Class(later.keys[opening].Class()), s.filter.Near) {
		return
	}
	switch end := y + 1; {
	case earlier.opens(end):
		e, x := earlier.at(end), later.at(opening)
		if s.filter.PlainlyBefore(earlier.side, e, x, !s.measured) {
			return
		}
		if s.filter.Stormy && track.UnlikelyToMeet(e, x) {
			s.unlikely = append(s.unlikely, stopAt(later, opening, earlier, y))
			return
		}
	case end < earlier.end && earlier.sweptBefore(end, later, opening):
		// A later event of the same interval stands for it.
		return
	}
	// Labels are only as good as the bounds, so the later one may really have come first.
	if !earlier.opens(y) || !earlier.hasHeard(y, later, opening+1) {
		s.stops = append(s.stops, stopAt(later, opening, earlier, y))
	}
}

// sweptBefore reports whether the sweep passes event i before the other side's event j.
func (s *stretch) sweptBefore(i int, other *stretch, j int) bool {
	return s.keys[i].Since(other.keys[j]) < int64(1-s.side)
}

func (s *stretch) opens(i int) bool { return i < len(s.keys) && s.keys[i].Opens() }

// openInboxes leaves them empty unless the stamps can be taken on trust.
func (s *Slab) openInboxes() {
	a, b := &s.sides[0], &s.sides[1]
	if s.opened, s.measured = true, a.outline.Measured() && b.outline.Measured(); s.measured {
		a.inbox.Open(a.newest, b.newest, a.base)
		b.inbox.Open(b.newest, a.newest, b.base)
	} else {
		a.inbox, b.inbox = track.Inbox{}, track.Inbox{}
	}
}

// hasHeard reports whether the other side's event j opens an interval, and a message from then or after
// came straight to this side by its event i. That orders them whatever the clocks say.
func (s *stretch) hasHeard(i int, other *stretch, j int) bool {
	return other.opens(j) && s.inbox.Has(i, other.seq+uint64(j))
}
