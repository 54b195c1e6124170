package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Two violations of a pair never held at the same moment, so their times add up. A group's witnesses may: a late one
// can overlap those that its rule has published, and other late ones. It adds only the time that none of those covers.

// ofGroup reports whether a verdict is of a predicate whose witnesses may overlap.
func ofGroup(v *verdict.Verdict) bool {
	return len(v.Processes) > 2 || len(v.Processes) == 2 && len(v.Intervals) == 1
}

// coverage is the time that a group's predicate has counted as violated.
type coverage struct {
	periods periods
	// forgotten spans those that were dropped. A late witness adds that time only to the most.
	forgotten past.Period
	// pending is the time that the rule's own verdicts have yet to count. That too it adds only to the most.
	pending past.Period
}

// follow takes one of the rule's own verdicts, and the stretch that it ended.
func (c *coverage) follow(v *verdict.Verdict, ended *stretch) {
	c.add(ended.Period)
	if v.Folded {
		c.add(citedByFold(v))
	}
	c.pending = past.Between(max(v.From, v.To), past.Latest)
	if v.Ended {
		c.pending = past.Period{}
	}
}

func (c *coverage) add(p past.Period) {
	c.periods = c.periods.with(p)
	if len(c.periods) > mostPeriods {
		c.forgotten, c.periods = c.forgotten.Join(c.periods[0]), c.periods[1:]
	}
}

// addLate takes a late violation and its stretch, and returns the parts of that which are new.
func (c *coverage) addLate(v *verdict.Verdict, s *stretch) (parts []stretch) {
	cited := s.Period
	if v.Folded {
		cited = cited.Join(citedByFold(v))
	}
	most := cited.Join(s.most())
	for _, gap := range c.periods.gapsAround(most) {
		// The ends of what is covered may be out too.
		possible := most.Clip(past.Period{From: gap.From - s.blur, To: gap.To + s.blur})
		if possible.Empty() {
			continue
		}
		part := stretch{Period: without(without(cited.Clip(gap), c.pending), c.forgotten), ordinal: s.ordinal}
		if part.Empty() {
			part.Period = past.Period{From: possible.To, To: possible.To}
		}
		part.certain, part.possible, part.blur = s.least(), possible, possible.To-part.To
		part.broken, part.unknown = true, true
		parts = append(parts, part)
	}
	c.add(cited)
	return parts
}

// without returns the longest part of p that is not in o.
func without(p, o past.Period) past.Period {
	before, after := past.Period{From: p.From, To: o.From}, past.Period{From: o.To, To: p.To}
	switch {
	case !p.Meets(o):
		return p
	case before.Length() > after.Length():
		return before
	}
	return after
}

// span holds all that it has covered.
func (c *coverage) span() past.Period {
	if len(c.periods) == 0 {
		return c.forgotten
	}
	return c.forgotten.Join(c.periods[0]).Join(c.periods[len(c.periods)-1])
}

func (c *coverage) clone() *coverage {
	if c == nil {
		return nil
	}
	return &coverage{slices.Clone(c.periods), c.forgotten, c.pending}
}

func (c *coverage) append(b []byte) []byte {
	if c == nil {
		return append(b, 0)
	}
	return c.periods.append(appendPeriod(appendPeriod(append(b, 1), c.forgotten), c.pending))
}

func readCoverage(r *varint.Reader) *coverage {
	if r.Byte() == 0 {
		return nil
	}
	return &coverage{forgotten: readPeriod(r), pending: readPeriod(r), periods: readPeriods(r)}
}
