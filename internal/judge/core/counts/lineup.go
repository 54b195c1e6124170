package counts

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// lineup is what the rule says of its group as a whole, from a label up to the next change of its members. No window spans two.
type lineup struct {
	from int64
	// size is the rule's, and listed counts the names that it spells out.
	size, listed int
	// open says that it has patterns, so that a process which has yet to report may be a member.
	open bool
}

// Amend implements kernel.Kernel. A member keeps its rank, so that a group which stays the same keeps the order of its names.
func (r *rule) Amend(at int64) {
	r.lineups = append(r.lineups, lineup{at, r.Size, len(r.Processes), len(r.Patterns) > 0})
	r.ranks = make(map[string]int, len(r.Processes))
	for i, name := range r.Processes {
		r.ranks[name] = i
	}
	for m := range r.Everyone {
		if r.Members[m].Since == at {
			r.members[m].rank = r.rankOf(r.Members[m].Track.Name)
		}
	}
}

func (r *rule) rankOf(name string) int {
	if rank, listed := r.ranks[name]; listed {
		return rank
	}
	return unlisted
}

// lineupsFrom returns the one of a label, and those after it.
func (r *rule) lineupsFrom(label int64) []lineup {
	lineups := r.lineups
	for len(lineups) > 1 && lineups[1].from <= label {
		lineups = lineups[1:]
	}
	return lineups
}

func (r *rule) lineupAt(label int64) *lineup { return &r.lineupsFrom(label)[0] }

// nextLineup returns the date of the first after a label, or Dusk.
func (r *rule) nextLineup(label int64) int64 {
	if later := r.lineupsFrom(label); len(later) > 1 {
		return later[1].from
	}
	return column.Dusk
}

func (r *rule) visitLineups(c *serial.Codec) {
	lineups := r.lineups
	serial.Slice(c, &lineups, func(l *lineup) {
		serial.Ints(c, &l.from)
		serial.Ints(c, &l.size, &l.listed)
		c.Bools(&l.open)
	})
	if len(lineups) > 0 {
		r.lineups = lineups
	}
	for m := range r.members {
		member := &r.members[m]
		serial.Ints(c, &member.rank)
		serial.Ints(c, &member.lacked.Lo, &member.lacked.Hi)
	}
}
