package counts

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Confines implements timeline.Group. The rule fails while any member does, so each one's nearest failing spells confine a stretch.
// A member that the witness leaves out counts only if it must have been yet to join, or must have left.
func (c *court) Confines(w *witness, reached int64) (starts, ends []column.Point) {
	r, reach := c.rule, max(c.pass.reach, 2*c.Trial.Epsilon)
	from, to := w.from-reach, min(w.from+reach, reached)
	if r.large(c.pass) && w.until == w.from || c.pass.late || to <= w.from {
		// Such a witness may stand for others.
		return nil, nil
	}
	var x column.Interval
	runs := make(map[int32]run, len(w.cut))
	for _, y := range w.cut {
		runs[y.member] = y
	}
	c.Work.Hits += testHits * len(c.seats)
	for _, m := range c.seats {
		if r.Marks[m].Begin >= to || !r.belongs(m, from, to-1) {
			continue
		}
		track, v := r.Members[m].Track, &c.view
		c.Reader.View(track, r.Members[m].Slot, from, to, v)
		first, end := v.Between(from, to)
		fails := func(spell int) bool {
			_, known := v.State(spell)
			return known && v.Classes[spell] == rules.Never && r.belongsThroughout(m, max(v.Starts[spell], from), min(v.Starts[spell+1], to))
		}
		// The spells before `before` precede the witness, and those from `after` on follow it.
		before, after := first, end
		y, cited := runs[m]
		switch stay, belongs := r.stayAt(m, w.from); {
		case cited:
			before, after = min(int(y.spell-v.First), end), max(int(y.last-v.First)+1, first)
		case !belongs:
			before = v.At(w.from)
			after = before + 1
		case stay.Lo >= from && stay.Hi > to && to == w.from+reach:
			after = max(v.At(stay.Lo), first)
		case stay.Lo < from && stay.Hi <= to:
			before = min(v.At(stay.Hi), end)
		}
		for spell := before - 1; spell >= first; spell-- {
			if fails(spell) {
				c.Reader.Interval(track, v.First+int64(spell), &x)
				starts = append(starts, x.Close)
				break
			}
		}
		for spell := after; spell < end; spell++ {
			if fails(spell) {
				c.Reader.Interval(track, v.First+int64(spell), &x)
				ends = append(ends, x.Open)
				break
			}
		}
	}
	if leaving, known := c.lastLeaving(w); known {
		ends = append(ends, leaving.Close)
	}
	// Each is tested against each, so only the nearest are kept.
	const most = 8
	for _, points := range [][]column.Point{starts, ends} {
		slices.SortStableFunc(points, func(a, b column.Point) int { return cmp.Compare(a.Label(), b.Label()) })
	}
	return starts[max(len(starts)-most, 0):], ends[:min(len(ends), most)]
}

// lastLeaving returns that of a witness's only member, if the witness is of its outlasting all the others. Any that leaves later has its own.
func (c *court) lastLeaving(w *witness) (leaving column.Interval, known bool) {
	if !w.outlasts {
		return leaving, false
	}
	m := w.cut[0].member
	for _, other := range c.seats {
		if stay, belongs := c.rule.stayAt(other, w.from); belongs && other != m && stay.Hi == w.from+1 {
			return leaving, false
		}
	}
	stay, _ := c.rule.stayAt(m, w.from)
	return c.rule.absence(c.worker, m, stay, false)
}

// ReachIn implements timeline.Group. A window's goes by whole pages, and so by clocks that came later.
func (c *court) ReachIn(from, to int64) int64 {
	var hull clock.Hull
	for _, m := range c.seats {
		if member := &c.rule.Members[m]; c.rule.Marks[m].Begin < to && c.rule.belongs(m, from, to) {
			c.Reader.View(member.Track, member.Slot, from, to, &c.view)
			c.covers = c.view.Covers(c.covers[:0], from, to)
			for _, cover := range c.covers {
				hull.Add(cover.Clock, c.view.Hull.Slop())
			}
		}
	}
	c.Work.Hits += len(c.seats)
	return clock.Reach(&hull, &hull, c.Trial.Epsilon, c.Trial.Refute)
}
