package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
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
	older   *archive
	// forgotten spans the coverages that were dropped before this one began. A late witness adds that time, and expired time, only to the most.
	forgotten past.Period
	// pending is the time that the rule's own verdicts may yet count. What late witnesses count of it is also in the predicate's spans.
	pending past.Period
}

// follow takes one of the rule's own verdicts, and the stretch that it ended.
func (c *coverage) follow(to *spool.Spool, v *verdict.Verdict, ended *stretch) {
	c.add(to, ended.Period)
	if v.Folded {
		c.add(to, citedByFold(v))
	}
	c.pending = past.Between(max(v.From, v.To), past.Latest)
}

func (c *coverage) add(to *spool.Spool, p past.Period) {
	c.older, c.periods = c.older.spill(to, c.periods.with(p), mostPeriods)
}

// addLate takes a late violation and its stretch, and returns the parts of that which are new.
func (c *coverage) addLate(x *Index, v *verdict.Verdict, s *stretch) (parts []stretch) {
	cited := s.Period
	if v.Folded {
		cited = cited.Join(citedByFold(v))
	}
	most := cited.Join(s.most())
	counted, expired := c.older.around(x.verdictSpool(), c.periods, most)
	for _, gap := range counted.gapsAround(most) {
		// The ends of what is covered may be out too.
		possible := most.Clip(past.Period{From: gap.From - s.blur, To: gap.To + s.blur})
		if possible.Empty() {
			continue
		}
		part := stretch{Period: without(cited.Clip(gap), c.forgotten.Join(expired)), ordinal: s.ordinal}
		if part.Empty() {
			part.Period = past.Period{From: possible.To, To: possible.To}
		}
		part.certain, part.possible, part.blur = s.least(), possible, possible.To-part.To
		part.broken, part.unknown = true, true
		parts = append(parts, part)
	}
	c.add(x.spool, cited)
	return parts
}

// noteAhead keeps the rule's own verdicts from counting a late part again.
func (t *counter) noteAhead(part *stretch) {
	for c, p := range [...]past.Period{past.Violated: part.Period, past.ViolatedLeast: part.least()} {
		if ahead := p.Clip(t.coverage.pending); !ahead.Empty() {
			t.remember(past.Column(c), ahead)
		}
	}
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
	return c.forgotten.Join(c.older.span()).Join(c.periods.span())
}

func (c *coverage) clone() *coverage {
	if c == nil {
		return nil
	}
	return &coverage{slices.Clone(c.periods), c.older, c.forgotten, c.pending}
}

func (c *coverage) append(b []byte) []byte {
	if c == nil {
		return append(b, 0)
	}
	return c.older.append(c.periods.append(appendPeriod(appendPeriod(append(b, withArchives), c.forgotten), c.pending)))
}

func readCoverage(r *varint.Reader) *coverage {
	mark := r.Byte()
	if mark == 0 {
		return nil
	}
	return &coverage{forgotten: readPeriod(r), pending: readPeriod(r), periods: readPeriods(r), older: readArchive(r, mark)}
}
