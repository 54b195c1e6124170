package pairs

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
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
	kept  int
	past  join.Table
	keys  []join.Key
	found []join.Span
}

func newIndex(reach rules.Class) index {
	return index{horizon: column.Dawn, median: column.Dawn, recent: join.Table{Reach: reach}, past: join.Table{Reach: reach}, filled: true}
}

// fill sets a table to the spells that marks had passed before this step, and that a window can need.
func (g *group) fill(t *join.Table, from, to, reach int64) {
	t.Reset()
	from -= reach
	v := &g.view
	for m := range g.around(from) {
		begin, end := max(from, g.prelude(m)), min(to, g.Marks[m].Old)
		if begin > end || g.Marks[m].Old == column.Dawn {
			continue
		}
		g.viewOf(g.planner.Reader, m, begin, end, v)
		for i, last := v.Between(begin, end); i < last; i++ {
			g.findKeys(m, i, g.Marks[m].Old)
			g.insert(t, m, i, g.Marks[m].Old)
		}
	}
}

// prelude returns the label from which a member's spells are indexed. Its seat may begin later than its track.
func (g *group) prelude(m int32) int64 {
	return max(g.Marks[m].Begin-clock.MostReach(g.epsilon), g.Members[m].Track.Begin)
}

// insert adds g.keys for one of the spells of g.view, as far as a mark.
func (g *group) insert(t *join.Table, m int32, spell int, mark int64) {
	span := join.Span{Start: g.view.Starts[spell], End: min(g.view.Starts[spell+1], mark), Of: m}
	for _, key := range g.keys {
		t.Insert(key, span)
	}
}

// look finds whose spells in a table may match those of a member's window, which are in g.view, and then adds them to it.
func (g *group) look(m int32, reach int64, t *join.Table) {
	v, from, to := &g.view, g.start(m), g.Marks[m].New
	wild := event.Range{Lo: column.Dusk, Hi: column.Dawn}
	fresh := from
	if g.Marks[m].Old == column.Dawn {
		fresh = g.prelude(m)
	}
	if fresh < from-reach {
		g.viewOf(g.planner.Reader, m, fresh, to, v)
	}
	for i, end := v.Between(min(fresh, from-reach), to); i < end; i++ {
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
		if stop < fresh {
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
	if g.sinceChosen < max(generation/8, min(spellsAMember*g.present, generation)) {
		return
	}
	g.inGeneration, g.sinceChosen = g.inGeneration+g.sinceChosen, 0
	var marks []int64
	least := int64(column.Dusk)
	for m := range g.around(g.horizon) {
		if mark := g.pending(m); mark >= g.horizon {
			least = min(least, mark)
		}
	}
	for m := range g.current.all {
		if mark := g.pending(m); g.members[m].active && mark < column.Dusk {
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
