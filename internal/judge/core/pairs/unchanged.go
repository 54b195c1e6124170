package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
)

// A long list that stays the same is indexed once, and not at each heartbeat. Its keys lead to one record of its time,
// which also knows the few of them that another member has. Only those need be sought in later windows.
// This is a cache: a refill forgets it, and the same pairs meet.

// manyKeys is from how many a spell is kept in this way. Tests lower it.
var manyKeys = 32

// longSpell is one with many keys that has outlasted a window.
type longSpell struct {
	member int32
	// number is its place in the member's track.
	number, start int64
	// ends says how far it is indexed in each tier.
	ends [tiers]int64
	keys int
	// shared has, in order, at least those of its keys that meet another member's in the index.
	// It only grows, so it is listed afresh once it is longer than mostShared.
	shared     []join.Key
	mostShared int
}

// longSpells indexes them. The spans of its table last for ever, and are of places in spells, some of which are free.
type longSpells struct {
	table  join.Table
	spells []*longSpell
	free   []int32
	found  []join.Match
}

func (s *longSpell) share(key join.Key) {
	if i, has := slices.BinarySearch(s.shared, key); !has {
		s.shared = slices.Insert(s.shared, i, key)
	}
}

// matching returns the entries that meet some keys, each tagged with its key's index. The result lasts until the next call.
func (l *longSpells) matching(t *join.Table, keys []join.Key, from int64) []join.Match {
	for i, key := range keys {
		// A search finds those that are Wild whatever its keys.
		if !key.Wild() {
			t.SeekKey(key, from, column.Dusk, int32(i))
		}
	}
	l.found = t.Finish(l.found[:0])
	return l.found
}

// noteShared follows a member's putting some keys in the index. It returns the entries of long spells that they meet.
func (g *group) noteShared(m int32, keys []join.Key) []join.Match {
	matches := g.long.matching(&g.long.table, keys, column.Dawn)
	for _, match := range matches {
		if s := g.long.spells[match.Of]; s.member != m && g.members[s.member].long == s {
			s.share(match.Key)
		}
	}
	return matches
}

// findLong adds to g.foundLong what a search of one tier would find of some matches, if they were in its table.
func (g *group) findLong(t tier, matches []join.Match, from, to int64, tag int32) {
	for _, match := range matches {
		s := g.long.spells[match.Of]
		if span := rounded(join.Span{Start: s.start, End: s.ends[t], Of: s.member}); s.ends[t] > column.Dawn && span.End >= from && span.Start <= to {
			g.foundLong[t] = append(g.foundLong[t], join.Match{Span: span, Tag: tag})
		}
	}
}

// keepLong takes the spell of g.view that fills a member's window. It returns its record, unless it needs none.
func (g *group) keepLong(m int32, spell int) *longSpell {
	s, number := g.members[m].long, g.view.First+int64(spell)
	known := s != nil && s.number == number
	if known && len(s.shared) <= s.mostShared {
		return s
	}
	span := g.spanOf(m, spell, g.Marks[m].New)
	g.keys = g.keys[:0]
	if g.appendKeys(span, spell); len(g.keys) < manyKeys || slices.ContainsFunc(g.keys, join.Key.Wild) {
		return nil
	}
	shared := g.sharedAmong(m, g.keys)
	if !known {
		s = &longSpell{member: m, number: number, start: span.Start, ends: [...]int64{column.Dawn, column.Dawn}, keys: len(g.keys)}
		g.members[m].long = s
		g.long.table.Insert(g.keys, join.Span{Start: column.Dawn, End: column.Dusk, Of: g.long.place(s)})
	}
	s.shared, s.mostShared = shared, 2*len(shared)+manyKeys
	return s
}

// sharedAmong lists those of a member's keys that meet another's, in any spell that its windows may still reach.
func (g *group) sharedAmong(m int32, keys []join.Key) (shared []join.Key) {
	for _, match := range g.noteShared(m, keys) {
		if g.long.spells[match.Of].member != m {
			shared = append(shared, keys[match.Tag])
		}
	}
	for t := range g.recent {
		for _, match := range g.long.matching(&g.recent[t], keys, g.start(m)-2*clock.MostReach(g.epsilon)) {
			if match.Of != m {
				shared = append(shared, keys[match.Tag])
			}
		}
	}
	slices.Sort(shared)
	return slices.Clone(slices.Compact(shared))
}

func (l *longSpells) place(s *longSpell) (place int32) {
	if n := len(l.free); n > 0 {
		place, l.free = l.free[n-1], l.free[:n-1]
		l.spells[place] = s
		return place
	}
	l.spells = append(l.spells, s)
	return int32(len(l.spells) - 1)
}

// dropLong forgets those that ended before a label, once they have a third of the keys.
func (g *group) dropLong(before int64) {
	l, keys := &g.long, 0
	over := func(s *longSpell) bool {
		return s != nil && g.members[s.member].long != s && slices.Max(s.ends[:]) < before
	}
	for _, s := range l.spells {
		if over(s) {
			keys += s.keys
		}
	}
	if keys == 0 || 3*keys < l.table.Len() {
		return
	}
	for place, s := range l.spells {
		if over(s) {
			l.spells[place], l.free = nil, append(l.free, int32(place))
		}
	}
	l.table.DropOf(func(place int32) bool { return l.spells[place] == nil })
}
