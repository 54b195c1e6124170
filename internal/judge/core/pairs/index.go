package pairs

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// generation is how many spells and keys a group's index takes in before it stops keeping older ones for a slow member.
// It bounds the index to about twice that. Tests lower it.
var generation = 1 << 20

// joinerLag is how far behind all the members one may begin, and still find their spells in the index.
const joinerLag = int64(250 * time.Millisecond)

// index has the spells of a group's members by key, from a horizon up to each one's mark.
//
// A member whose window begins before the horizon has a debt. Debtors share a window, for which everyone's spells are read again.
type index struct {
	// horizon is state, since it decides who moves when. recent is a cache, and unless it is filled must be read again.
	horizon int64
	recent  join.Table
	filled  bool
	// These count what it has taken in since the horizon was chosen, and in this generation.
	sinceChosen, inGeneration int
	// median is that of the active members' marks when this generation began.
	median int64

	// kept is the length of recent when spells were last dropped.
	kept   int
	past   join.Table
	behind []int32
	keys   []join.Key
	found  []join.Span
	ranges []event.Range
}

func newIndex(reach rules.Class) index {
	return index{horizon: column.Dawn, median: column.Dawn, recent: join.Table{Reach: reach}, past: join.Table{Reach: reach}, filled: true}
}

// moveAndMeet moves the marks, and finds the pairs to search. It reports whether the marks could go further.
func (g *group) moveAndMeet() (more bool) {
	g.behind = slices.DeleteFunc(g.takeBehind(g.behind[:0]), g.caughtUp)
	if len(g.behind) == 0 {
		return false
	}
	if !g.filled {
		g.fill(&g.recent, g.horizon, column.Dusk)
		g.filled = true
	}
	if len(g.eras) > 0 {
		g.lag = g.reachFrom(column.Dusk)
	}
	var debtors []int32
	current := g.behind[:0]
	for _, m := range g.behind {
		if g.start(m) >= g.horizon {
			current = append(current, m)
		} else if end := g.blankUntil(m); end > g.start(m) {
			more = g.move(m, end) || more
		} else {
			debtors = append(debtors, m)
		}
	}
	blank := len(g.moved)
	more = g.moveTogether(current) || more
	moved := len(g.moved)
	windows, left := g.moveDebtors(debtors)
	if len(g.eras) == 0 {
		g.renewEra()
	}
	for i, m := range g.moved {
		reach := g.survey(m)
		if blank <= i && i < moved {
			g.look(m, reach, &g.recent)
		}
	}
	for _, window := range windows {
		g.fill(&g.past, window.Lo, window.Hi)
		for _, m := range g.moved[moved:] {
			if start := g.start(m); window.Lo <= start && start < window.Hi {
				g.look(m, g.viewWindow(m), &g.past)
			}
		}
	}
	if len(debtors) == 0 {
		g.past = join.Table{Reach: g.classReach}
	}
	return more || left
}

// blankUntil returns how far a member can move without a look at anyone's spells, since it is deep in a gap.
func (g *group) blankUntil(m int32) int64 {
	from, watermark := g.start(m), g.Watermark(m)
	for _, absence := range g.absencesFrom(m, from+1) {
		if g.searchedUntil(&absence) <= from {
			return min(absence.Hi, watermark)
		}
	}
	v := &g.view
	g.viewOf(g.planner.Reader, m, from, from+1, v)
	spell := v.At(from)
	if _, known := v.State(spell); known || !g.large() || v.Starts[spell]+clock.MostReach(g.epsilon) >= from {
		return from
	}
	return min(v.Starts[spell+1], watermark)
}

// moveTogether moves members whose windows the index covers. Those with a backlog keep within a second of each other,
// since a search passes over all that was indexed after its own time.
func (g *group) moveTogether(members []int32) (more bool) {
	front := int64(column.Dusk)
	for _, m := range members {
		if from := g.start(m); from < front {
			if to := g.strideOf(m, from, g.Watermark(m)); to < g.Watermark(m) {
				front = min(front, to)
			}
		}
	}
	for _, m := range members {
		from, to := g.start(m), g.Watermark(m)
		if from < front {
			to = g.strideOf(m, from, min(to, max(front, from+int64(time.Second))))
		} else if to-from > kernel.Slice {
			to = from
		}
		more = g.move(m, to) || more
	}
	return more
}

// strideOf returns how far a window may run that reads one member's pages. It goes twice, since the first may end with a page at once.
func (g *group) strideOf(m int32, from, to int64) int64 {
	reads := func(yield func(int32) bool) { yield(m) }
	return g.Stride(g.Stride(from, to, reads), to, reads)
}

// moveDebtors moves those of the earliest window and those of the latest, so that a long debt does not hold up a short one.
func (g *group) moveDebtors(debtors []int32) (windows []event.Range, more bool) {
	if len(debtors) == 0 {
		return nil, false
	}
	earliest, latest := int64(column.Dusk), int64(column.Dawn)
	for _, m := range debtors {
		earliest, latest = min(earliest, g.start(m)), max(latest, g.start(m))
	}
	for _, from := range []int64{earliest, latest} {
		if len(windows) > 0 && from < windows[0].Hi {
			break
		}
		to := g.horizon
		for m := range g.Everyone {
			if g.Marks[m].Begin < to && g.Watermark(m) > from {
				to = g.strideOf(m, from, to)
			}
		}
		windows = append(windows, event.Range{Lo: from, Hi: to})
	}
	for _, m := range debtors {
		to := g.start(m)
		for _, window := range windows {
			if window.Lo <= g.start(m) && g.start(m) < window.Hi {
				to = min(window.Hi, g.Watermark(m))
			}
		}
		more = g.move(m, to) || more
	}
	return windows, more
}

// fill sets a table to the spells that marks had passed before this step, and that a window can need.
func (g *group) fill(t *join.Table, from, to int64) {
	t.Reset()
	from -= clock.MostReach(g.epsilon)
	if t == &g.past {
		from += clock.MostReach(g.epsilon) - g.reachFrom(from)
	}
	v := &g.view
	for m := range g.Everyone {
		begin, end := max(from, g.Marks[m].Begin), min(to, g.Marks[m].Old)
		if begin > end || end == g.Marks[m].Begin {
			continue
		}
		g.viewOf(g.planner.Reader, m, begin, end, v)
		g.ranges = g.appendUnsearched(g.ranges[:0], m, begin)
		for i, last := v.Between(begin, end); i < last; i++ {
			g.findKeys(m, i, g.Marks[m].Old)
			g.insert(t, m, i, g.Marks[m].Old)
		}
	}
}

// insert adds g.keys for one of the spells of g.view, as far as a mark. It cuts off an end that lies within g.ranges.
func (g *group) insert(t *join.Table, m int32, spell int, mark int64) {
	span := join.Span{Start: g.view.Starts[spell], End: min(g.view.Starts[spell+1], mark), Of: m}
	for _, r := range g.ranges {
		if r.Lo < span.End && span.End <= r.Hi {
			span.End = r.Lo
		}
	}
	if span.Start > span.End {
		return
	}
	for _, key := range g.keys {
		t.Insert(key, span)
	}
}

// look finds whose spells in a table may match those of a member's window, which are in g.view, and then adds them to it.
func (g *group) look(m int32, reach int64, t *join.Table) {
	v, from, to := &g.view, g.start(m), g.Marks[m].New
	g.ranges = g.appendUnsearched(g.ranges[:0], m, from)
	wild := event.Range{Lo: column.Dusk, Hi: column.Dawn}
	for i, end := v.Between(from-reach, to); i < end; i++ {
		start, stop := v.Starts[i], min(v.Starts[i+1], to)
		g.findKeys(m, i, to)
		if slices.ContainsFunc(g.keys, join.Key.Wild) {
			wild = event.Range{Lo: min(wild.Lo, start), Hi: stop + reach}
		} else {
			g.found = t.Find(g.found[:0], g.keys, max(start, from)-reach, stop+reach)
			for _, other := range g.found {
				g.meetDuring(m, other.Of, max(start, other.Start), min(stop, other.End)+reach)
			}
		}
		if stop < from {
			continue
		}
		g.insert(t, m, i, to)
		if t != &g.recent && stop >= g.horizon-clock.MostReach(g.epsilon) {
			g.insert(&g.recent, m, i, to)
		}
		g.sinceChosen += 1 + len(g.keys)
	}
	if wild.Lo < column.Dusk {
		g.meetEveryone(m, wild.Lo, wild.Hi)
	}
	g.members[m].active = true
}

// trim raises the horizon now and then: to the slowest member, but no further back than a generation ago.
func (g *group) trim() {
	const spellsAMember = 16
	if g.sinceChosen < max(generation/8, min(spellsAMember*len(g.seats), generation)) {
		return
	}
	g.inGeneration, g.sinceChosen = g.inGeneration+g.sinceChosen, 0
	var marks []int64
	least := int64(column.Dusk)
	for m := range g.Everyone {
		mark := g.pending(m)
		if mark > column.Dawn && mark >= g.horizon {
			least = min(least, mark)
		}
		if g.members[m].active && mark < column.Dusk {
			marks = append(marks, mark)
		}
		g.members[m].active = false
	}
	if len(marks) == 0 {
		return
	}
	slices.Sort(marks)
	median := marks[len(marks)/2]
	g.horizon = max(g.horizon, min(least, median)-joinerLag)
	if g.inGeneration >= generation {
		g.horizon, g.median, g.inGeneration = max(g.horizon, min(g.median, median)), median, 0
	}
	if g.recent.Len() > g.kept+g.kept/2 {
		g.recent.Drop(g.horizon - clock.MostReach(g.epsilon))
		g.kept = g.recent.Len()
	}
}
