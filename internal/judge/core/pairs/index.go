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
	kept    int
	past    join.Table
	keys    []join.Key
	found   []join.Match
	keyEnds []int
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
			span := g.spanOf(m, i, g.Marks[m].Old)
			g.keys = g.keys[:0]
			g.appendKeys(span, i)
			t.Insert(g.keys, span)
		}
	}
}

// prelude returns the label from which a member's spells are indexed. Its seat may begin later than its track.
func (g *group) prelude(m int32) int64 {
	return max(g.Marks[m].Begin-clock.MostReach(g.epsilon), g.Members[m].Track.Begin)
}

// appendKeys adds to g.keys those of one of the spells of g.view. It has none if it can match nothing, and its error is told.
func (g *group) appendKeys(span join.Span, spell int) {
	m, before := span.Of, len(g.keys)
	g.keys = g.keyer.Append(g.keys, &g.view, spell, g.seats[m].roles)
	if !g.view.Wild || !slices.ContainsFunc(g.keys[before:], join.Key.Wild) {
		return
	}
	state, _ := g.view.State(spell)
	if g.lacks(state, g.seats[m].roles) != "" && g.toldUntil(m, max(span.Start, g.Marks[m].Begin)) >= span.End {
		g.keys = g.keys[:before]
	}
}

// spanOf returns the time of one of the spells of g.view, as far as a mark.
func (g *group) spanOf(m int32, spell int, mark int64) join.Span {
	return join.Span{Start: g.view.Starts[spell], End: min(g.view.Starts[spell+1], mark), Of: m}
}

// look finds whose spells in a table may match those of a member's window, which are in g.view, and then adds them to it.
func (g *group) look(m int32, reach int64, t *join.Table) {
	v, from, to := &g.view, g.start(m), g.Marks[m].New
	fresh := from
	if g.Marks[m].Old == column.Dawn {
		fresh = g.prelude(m)
	}
	if fresh < from-reach {
		g.viewOf(g.planner.Reader, m, fresh, to, v)
	}
	first, end := v.Between(min(fresh, from-reach), to)
	wild := event.Range{Lo: column.Dusk}
	g.keys, g.keyEnds = g.keys[:0], g.keyEnds[:0]
	for i := first; i < end; i++ {
		span, before := g.spanOf(m, i, to), len(g.keys)
		g.appendKeys(span, i)
		g.keyEnds = append(g.keyEnds, len(g.keys))
		if keys := g.keys[before:]; slices.ContainsFunc(keys, join.Key.Wild) {
			wild = event.Range{Lo: min(wild.Lo, span.Start), Hi: span.End + reach}
		} else {
			t.Seek(keys, max(span.Start, from)-reach, span.End+reach, int32(i))
		}
	}
	g.found = t.Finish(g.found[:0])
	for _, other := range g.found {
		if own := g.spanOf(m, int(other.Tag), to); other.Of != m {
			g.meetDuring(m, other.Of, max(own.Start, other.Start), min(own.End, other.End)+reach)
		}
	}
	if wild.Lo < column.Dusk {
		g.meetEveryone(m, wild.Lo, wild.Hi)
	}
	before := 0
	for n, after := range g.keyEnds {
		if span := g.spanOf(m, first+n, to); span.End >= fresh {
			g.add(t, g.keys[before:after], span)
		}
		before = after
	}
	g.members[m].active = true
}

// add puts a spell's keys in a table, and in the index too if that is another and must have them.
func (g *group) add(t *join.Table, keys []join.Key, span join.Span) {
	t.Insert(keys, span)
	if t != &g.recent && span.End >= g.horizon-clock.MostReach(g.epsilon) {
		g.recent.Insert(keys, span)
	}
	g.sinceChosen += 1 + len(keys)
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
