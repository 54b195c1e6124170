package pairs

import (
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// eras remembers a group's clocks, so that each member can be compared with all the others at once, whenever it comes.
type eras []era

// era is the time from a label to the next era's. The first also has all time before.
type era struct {
	from int64
	// all covers every clock. good covers those that have no trouble, so no two of them make a pair uncertain.
	all, good clock.Hull
	// confirmed covers those on whose bounds clear time rests, and reported those on whose offsets it does.
	confirmed, reported clock.Hull
}

// eraLength is the least time for which one lasts.
const eraLength = int64(time.Second)

// during returns the eras that have some of a window.
func (s eras) during(from, to int64) eras {
	at := func(label int64) int {
		return sort.Search(len(s)-1, func(i int) bool { return s[i+1].from > label })
	}
	return s[at(from) : at(max(from, to-1))+1]
}

// from drops those that end before a label.
func (s eras) from(label int64) eras { return s.during(label, column.Dusk+1) }

// renewEra begins one where no member has been yet. Its good clocks start as the majority of the newest,
// so that a bad clock which happens to come first does not put the blame on the others.
func (g *group) renewEra() {
	from, hulls := g.reached, []*clock.Hull(nil)
	if n := len(g.eras); n == 0 {
		from = column.Dawn
	} else if from < g.eras[n-1].from+eraLength || g.Finished && g.present == 0 {
		return
	}
	for m := range g.current.all {
		at := g.Marks[m].New
		if from == column.Dawn {
			at = min(at, g.Marks[m].Begin)
		} else if !g.seats[m].present {
			continue
		}
		if c := g.planner.Reader.ClockAt(g.Members[m].Track, at); c != nil {
			hulls = append(hulls, new((&column.Cover{Clock: c}).Hull()))
		}
	}
	next, suspects := era{from: from}, clock.Suspects(hulls, g.epsilon)
	for i, h := range hulls {
		if len(suspects) > 0 && suspects[0] == i {
			suspects = suspects[1:]
		} else {
			next.good.Include(h)
		}
	}
	g.eras = append(g.eras, next)
}

// admitClock adds one to some eras' good clocks, and reports whether it agrees with them all.
func admitClock(eras []era, h *clock.Hull, epsilon int64) bool {
	return admit(eras, h, func(e *era) *clock.Hull { return &e.good }, func(h *clock.Hull) bool { return !clock.Troubled(h, h, epsilon) })
}

// admit includes a hull in one of each era's, if all those then pass a test.
func admit(eras []era, h *clock.Hull, of func(*era) *clock.Hull, passes func(*clock.Hull) bool) bool {
	for i := range eras {
		with := *of(&eras[i])
		with.Include(h)
		if !passes(&with) {
			return false
		}
	}
	for i := range eras {
		of(&eras[i]).Include(h)
	}
	return true
}

// noteBasis says on what the clear time of a member's pairs rests, up to a label, where it has a certain clock.
func (b *basis) noteAmong(eras []era, h *clock.Hull, epsilon, to int64) {
	switch {
	case admit(eras, h, func(e *era) *clock.Hull { return &e.confirmed }, func(h *clock.Hull) bool { return clock.Confirmed(h, h, epsilon) }):
	case admit(eras, h, func(e *era) *clock.Hull { return &e.reported }, func(h *clock.Hull) bool { return clock.Reported(h, h, epsilon) }):
		b.reported = to
	default:
		b.declared = to
	}
}

// reachFrom bounds the reach of any two members from a label on.
func (g *group) reachFrom(from int64) int64 { return g.reachAmong(g.eras.from(from)) }

func (g *group) reachAmong(eras []era) int64 {
	all := eras[0].all
	for i := range eras[1:] {
		all.Include(&eras[1+i].all)
	}
	return g.reach(&all, &all)
}

// viewWindow sets g.view to the spells that a member's window can need, and returns its reach against any partner that has been there.
func (g *group) viewWindow(m int32) (reach int64) {
	from, to := g.start(m), g.Marks[m].New
	eras := g.eras.during(from, to)
	g.reached = max(g.reached, min(to, g.endOf(m)))
	for reach = 1; ; {
		g.viewOf(g.planner.Reader, m, from-reach, to, &g.view)
		for i := range eras {
			eras[i].all.Include(g.view.Hull)
		}
		reach = max(reach, g.reachAmong(eras))
		if from-reach > g.view.From || g.view.From == column.Dawn {
			return reach
		}
	}
}
