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

// tier keeps the few members whose bounds are wide from widening the search of all the others.
type tier int

const (
	sharp tier = iota
	vague
	tiers
)

// index has the spells of a group's members by key, from a horizon up to each one's mark.
//
// A member whose window begins before the horizon has a debt. Debtors share a window, for which everyone's spells are read again.
type index struct {
	// horizon is state, since it decides who moves when. recent is a cache, and unless it is filled must be read again.
	horizon int64
	recent  [tiers]join.Table
	long    longSpells
	filled  bool
	// These count what it has taken in since the horizon was chosen, and in this generation.
	sinceChosen, inGeneration int
	// median is that of the active members' marks when this generation began.
	median int64

	// kept has the lengths of recent when spells were last dropped.
	kept    [tiers]int
	past    [1]join.Table
	keys    []join.Key
	found   []join.Match
	keyEnds []int
	// foundLong has what the searches of each tier have found in long.
	foundLong [tiers][]join.Match
}

func newIndex(reach rules.Class) index {
	empty := join.Table{Reach: reach}
	return index{horizon: column.Dawn, median: column.Dawn, recent: [...]join.Table{empty, empty}, long: longSpells{table: empty}, past: [...]join.Table{empty}, filled: true}
}

// enter notes the tier of a member's window.
func (g *group) enter(m int32, t tier) {
	member, from, to := &g.members[m], g.start(m), g.Marks[m].New
	for len(member.vague) > 0 && member.vague[0].Hi < g.horizon-clock.MostReach(g.epsilon) {
		member.vague = member.vague[1:]
	}
	last := len(member.vague) - 1
	switch {
	case t == sharp:
	case last >= 0 && member.vague[last].Hi == from:
		member.vague[last].Hi = to
	default:
		member.vague = append(member.vague, event.Range{Lo: from, Hi: to})
	}
}

// tierOf returns that of a member's window in this step.
func (g *group) tierOf(m int32) tier {
	if windows := g.members[m].vague; len(windows) > 0 && windows[len(windows)-1].Hi == g.Marks[m].New {
		return vague
	}
	return sharp
}

// refill reads the index again.
func (g *group) refill() {
	g.recent[sharp].Reset()
	g.recent[vague].Reset()
	g.long = longSpells{table: join.Table{Reach: g.classReach}}
	for m := range g.members {
		g.members[m].long = nil
	}
	from := g.horizon - clock.MostReach(g.epsilon)
	for m := range g.around(from) {
		begin, windows := g.Marks[m].Begin, g.members[m].vague
		read := func(t tier, r event.Range) {
			if r.Lo == begin {
				r.Lo = column.Dawn
			}
			g.fill(&g.recent[t], m, max(r.Lo, from), r.Hi, r.Hi)
		}
		for r := range kernel.Outside(windows, begin, g.Marks[m].Old) {
			read(sharp, r)
		}
		for _, r := range windows {
			read(vague, r)
		}
	}
	g.filled = true
}

// fill adds to a table a member's spells of some time, as far as a mark.
func (g *group) fill(t *join.Table, m int32, from, to, mark int64) {
	from = max(from, g.prelude(m))
	if from > to || mark == column.Dawn {
		return
	}
	g.viewOf(g.planner.Reader, m, from, to, &g.view)
	for i, end := g.view.Between(from, to); i < end; i++ {
		span := g.spanOf(m, i, mark)
		g.keys = g.keys[:0]
		g.appendKeys(span, i)
		t.Insert(g.keys, rounded(span))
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

// rounded widens a span to a grid, so that those of a burst touch and become one. Two bursts would otherwise meet as their product.
func rounded(s join.Span) join.Span {
	const grid = 1 << 14
	return join.Span{Start: s.Start &^ (grid - 1), End: s.End&^(grid-1) + grid, Of: s.Of}
}

// look finds whose spells may match those of a member's window, which are in g.view, and then adds its own.
// It searches the index or a debt's table, each table with its reach.
func (g *group) look(m int32, tables []join.Table, reaches []int64) {
	v, from, to, reach := &g.view, g.start(m), g.Marks[m].New, slices.Max(reaches)
	fresh := from
	if g.Marks[m].Old == column.Dawn {
		fresh = g.prelude(m)
	}
	if fresh < from-reach {
		g.viewOf(g.planner.Reader, m, fresh, to, v)
	}
	first, end := v.Between(min(fresh, from-reach), to)
	wild, seeks := event.Range{Lo: column.Dusk}, !g.staysCrowded(m, reach)
	s := seeker{member: m, first: len(g.met), until: column.Dawn, full: g.full()}
	var long *longSpell
	if &tables[0] != &g.past[0] && first < end && v.Starts[end-1] < fresh && v.Starts[end] >= to {
		long = g.keepLong(m, end-1)
	}
	g.keys, g.keyEnds = g.keys[:0], g.keyEnds[:0]
	for i := first; i < end; i++ {
		span, before := g.spanOf(m, i, to), len(g.keys)
		if long != nil && i == end-1 {
			g.keys = append(g.keys, long.shared...)
		} else {
			g.appendKeys(span, i)
		}
		g.keyEnds = append(g.keyEnds, len(g.keys))
		switch keys := g.keys[before:]; {
		case !seeks:
		case slices.ContainsFunc(keys, join.Key.Wild):
			wild, s.until = event.Range{Lo: min(wild.Lo, span.Start), Hi: span.End + reach}, span.End
		default:
			g.seek(tables, reaches, keys, span, from, int32(i))
		}
	}
	g.meetFound(&s, tables, reaches)
	g.meetAround(&s, wild)
	// How often the index has each partner depends on when it was filled.
	slices.Sort(g.met[s.first:])
	g.met = g.met[:s.first+len(slices.Compact(g.met[s.first:]))]
	g.doubtCrowded(&s, reach)
	g.members[m].active = true
	if long != nil {
		long.ends[g.tierOf(m)] = to
		g.sinceChosen++
	} else {
		g.addWindow(m, tables, first, fresh)
	}
}

// addWindow indexes the spells of g.view from the first on, whose keys are in g.keys, unless they ended before a label.
func (g *group) addWindow(m int32, searched []join.Table, first int, fresh int64) {
	to, before := g.Marks[m].New, 0
	if long := g.members[m].long; long != nil && long.number < g.view.First+int64(first+len(g.keyEnds)-1) {
		g.members[m].long = nil
	}
	for n, after := range g.keyEnds {
		if span := g.spanOf(m, first+n, to); span.End >= fresh {
			g.add(searched, g.keys[before:after], span)
			// No horizon could spare the index a long spell that goes on.
			if g.sinceChosen++; after-before < manyKeys || n+1 < len(g.keyEnds) {
				g.sinceChosen += after - before
			}
		}
		before = after
	}
}

// meetAround meets everyone in some time, for a member whose spells are Wild then.
func (g *group) meetAround(s *seeker, wild event.Range) {
	if wild.Lo == column.Dusk {
		return
	}
	for other := range g.around(max(wild.Lo, g.start(s.member))) {
		if !s.crowded() {
			g.meet(s, other, wild.Lo, wild.Hi)
		}
	}
}

// meetFound finishes a member's searches, and meets those whose spells they find.
func (g *group) meetFound(s *seeker, tables []join.Table, reaches []int64) {
	for t := range tables {
		g.found = tables[t].Finish(append(g.found[:0], g.foundLong[t]...))
		g.foundLong[t] = g.foundLong[t][:0]
		for _, other := range g.found {
			if other.Of == s.member {
				continue
			}
			own := g.spanOf(s.member, int(other.Tag), g.Marks[s.member].New)
			if s.until = max(s.until, own.End); !s.crowded() && !g.rests(s.member, other.Of) {
				g.meet(s, other.Of, max(own.Start, other.Start), min(own.End, other.End)+reaches[t])
			}
		}
	}
}

// seek begins a spell's search of each table in which it can reach a window that starts at a label.
func (g *group) seek(tables []join.Table, reaches []int64, keys []join.Key, span join.Span, from int64, tag int32) {
	var long []join.Match
	if len(g.long.spells) > 0 && &tables[0] != &g.past[0] {
		long = g.long.matching(&g.long.table, keys, column.Dawn)
	}
	for t, reach := range reaches {
		if span.End+reach < from {
			continue
		}
		lo, hi := max(span.Start, from)-reach, span.End+reach
		tables[t].Seek(keys, lo, hi, tag)
		g.findLong(tier(t), long, lo, hi, tag)
	}
}

// add puts a spell's keys in the index, if that must have them, and in the table of a debt, if that is what is searched.
func (g *group) add(searched []join.Table, keys []join.Key, span join.Span) {
	if &searched[0] == &g.past[0] {
		g.past[0].Insert(keys, rounded(span))
	}
	if span.End >= g.horizon-clock.MostReach(g.epsilon) {
		g.recent[g.tierOf(span.Of)].Insert(keys, rounded(span))
		if len(g.long.spells) > 0 {
			g.noteShared(span.Of, keys)
		}
	}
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
	before := g.horizon - clock.MostReach(g.epsilon)
	g.dropLong(before)
	for t := range g.recent {
		if table := &g.recent[t]; table.Len() > g.kept[t]+g.kept[t]/2 {
			table.Drop(before)
			g.kept[t] = table.Len()
		}
	}
}
