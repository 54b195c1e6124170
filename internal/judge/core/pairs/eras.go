package pairs

import (
	"slices"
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
	// tiers covers every clock. Those whose reach against themselves is over sharpest are vague.
	tiers    [tiers]clock.Hull
	sharpest int64
	// good covers those that have no trouble, so no two of them make a pair uncertain.
	good clock.Hull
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
	next.sharpest = g.sharpestOf(hulls)
	g.eras = append(g.eras, next)
	// So their number follows the changes of the clocks, and not the history that is kept.
	for n := len(g.eras) - recentEras; n > 0 && g.joinEra(&g.eras[n-1], &g.eras[n]); n-- {
		g.eras = slices.Delete(g.eras, n, n+1)
	}
}

// recentEras is how many are left as they are, since most members that are late come within them.
const recentEras = 10

// joinEra has an era cover the next too, unless a member that comes late would fare worse by that.
func (g *group) joinEra(e, next *era) bool {
	both := *e
	both.sharpest = max(e.sharpest, next.sharpest)
	both.good.Include(&next.good)
	both.confirmed.Include(&next.confirmed)
	both.reported.Include(&next.reported)
	for t := range both.tiers {
		both.tiers[t].Include(&next.tiers[t])
	}
	none := clock.Hull{}
	switch {
	case both.good != none && clock.Troubled(&both.good, &both.good, g.epsilon),
		both.confirmed != none && !clock.Confirmed(&both.confirmed, &both.confirmed, g.epsilon),
		both.reported != none && !clock.Reported(&both.reported, &both.reported, g.epsilon),
		g.reachIn(both) > 2*min(g.reachIn(*e), g.reachIn(*next))+g.epsilon:
		return false
	}
	*e = both
	return true
}

// sharpestOf returns a reach that is a few times the median of some clocks'.
func (g *group) sharpestOf(hulls []*clock.Hull) int64 {
	const times = 4
	reaches := []int64{g.epsilon / 16}
	for _, h := range hulls {
		reaches = append(reaches, g.reach(h, h))
	}
	slices.Sort(reaches)
	return times * max(reaches[len(reaches)/2], g.epsilon/16)
}

// admitClock adds one to some eras' good clocks, and reports whether it agrees with them all.
func admitClock(eras []era, h *clock.Hull, epsilon int64) bool {
	return admit(eras, h, func(e *era) *clock.Hull { return &e.good }, func(h clock.Hull) bool { return !clock.Troubled(&h, &h, epsilon) })
}

// admit includes a hull in one of each era's, if all those then pass a test. That takes a copy, which stays off the heap.
func admit(eras []era, h *clock.Hull, of func(*era) *clock.Hull, passes func(clock.Hull) bool) bool {
	for i := range eras {
		with := *of(&eras[i])
		with.Include(h)
		if !passes(with) {
			return false
		}
	}
	for i := range eras {
		of(&eras[i]).Include(h)
	}
	return true
}

// noteAmong says on what the clear time of a member's pairs rests, up to a label, where it has a certain clock.
func (b *basis) noteAmong(eras []era, h *clock.Hull, epsilon, to int64) {
	switch {
	case admit(eras, h, func(e *era) *clock.Hull { return &e.confirmed }, func(h clock.Hull) bool { return clock.Confirmed(&h, &h, epsilon) }):
	case admit(eras, h, func(e *era) *clock.Hull { return &e.reported }, func(h clock.Hull) bool { return clock.Reported(&h, &h, epsilon) }):
		b.reported = to
	default:
		b.declared = to
	}
}

// reachFrom bounds the reach of any two members from a label on.
func (g *group) reachFrom(from int64) int64 { return g.reachIn(g.eras.from(from)...) }

func (g *group) reachIn(eras ...era) int64 {
	var all clock.Hull
	for i := range eras {
		all.Include(&eras[i].tiers[sharp])
		all.Include(&eras[i].tiers[vague])
	}
	return g.reach(&all, &all)
}

// viewWindow sets g.view to the spells that a member's window can need, and enters its clocks in a tier.
// It returns its reach against each tier's members that have been there.
func (g *group) viewWindow(m int32) (reaches [tiers]int64) {
	from, to := g.start(m), g.Marks[m].New
	g.reached = max(g.reached, min(to, g.endOf(m)))
	var partners [tiers]clock.Hull
	near := g.eras.during(from-clock.MostReach(g.epsilon), to)
	for i := range near {
		partners[sharp].Include(&near[i].tiers[sharp])
		partners[vague].Include(&near[i].tiers[vague])
	}
	v := &g.view
	for most := int64(1); ; {
		g.viewOf(g.planner.Reader, m, from-most, to, v)
		most = max(most, g.reach(v.Hull, v.Hull))
		for t := range partners {
			if partners[t] != (clock.Hull{}) {
				reaches[t] = g.reach(v.Hull, &partners[t])
			}
			most = max(most, reaches[t])
		}
		if from-most > v.From || v.From == column.Dawn {
			break
		}
	}
	eras, own := g.eras.during(from, to), sharp
	if g.reach(v.Hull, v.Hull) > eras[0].sharpest {
		own = vague
	}
	for i := range eras {
		eras[i].tiers[own].Include(v.Hull)
	}
	g.enter(m, own)
	return reaches
}
