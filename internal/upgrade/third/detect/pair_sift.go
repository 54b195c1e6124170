package detect

import "github.com/skewmon/skewmon/internal/upgrade/third/track"

// siftAll sifts a tile's candidates. Where bounds are wide, a direct message settles nine in ten.
func (p *pair) siftAll(h *hand, t *tile, near []candidate) {
	s := &h.slab
	if h.work += len(near) / 4; len(near) > 0 && !s.opened {
		s.openInboxes()
		s.stormy = p.fold != nil || h.stormAt(p.rule, p.at)
	}
	for _, c := range near {
		at := [2]int{t.first[0] + int(c.filed()), t.first[1] + int(c.probe())}
		// Which side comes first is random, and an index costs less than a branch.
		first := uint64(int64(t.sides[1].side)-1+t.sides[1].keys[at[1]].Since(h.index.filed[c.filed()])) >> 63
		earlier, y, later, opening := t.sides[first], at[first], t.sides[first^1], at[first^1]
		if opening >= later.next && !later.hasHeard(opening, earlier, y+1) {
			p.sift(s, earlier, y, later, opening)
		}
	}
}

// sift adds a stop to the slab, unless it takes no walk to see that the interval in force
// after event y did not overlap one that opens later.
func (p *pair) sift(s *slab, earlier *stretch, y int, later *stretch, opening int) {
	if !later.opens(opening) || !p.rule.meets(earlier.keys[y].Class(), later.keys[opening].Class()) {
		return
	}
	switch end := y + 1; {
	case earlier.opens(end):
		e, x := earlier.at(end), later.at(opening)
		if p.plainlyBefore(earlier.side, e, x, !s.measured) {
			return
		}
		if s.stormy && unlikelyToMeet(e, x) {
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
func (s *slab) openInboxes() {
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
