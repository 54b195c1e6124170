package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A fold or an uncertain span counts by its length. A late one may overlap its rule's own, which can come before or after it,
// and other late ones. So each adds only the time that its predicate has not yet counted in that column.
// So does a pair's violation, if it may be one that is reported twice: see pairMemory.
//
// Doubt that has expired counts again. Most late time is new, and to leave it out would hide doubt.

const (
	// The predicates share sharedPeriods in each column, but each may have fewestPeriods.
	sharedPeriods, fewestPeriods = 1 << 17, 8
	// A violation's second report comes soon after its first, so a pair has only violatedPeriods in memory.
	violatedPeriods = 32
)

// spanOf returns the column in which all of a verdict's time counts, and that time. It is empty if there is none.
func spanOf(v *verdict.Verdict, late bool) (past.Column, past.Period) {
	switch {
	case v.Folded:
		return past.Folded, past.Between(v.From, v.To)
	// A late span repeats doubt that its rule has published, unless its message says why this is new.
	case v.Status == verdict.Uncertain && (!late || v.Reason != verdict.Relay && v.Message != "" || verdict.IsMember(v.Rule, v.Processes)):
		return past.Uncertain, past.Between(v.From, v.To)
	}
	return 0, past.Period{}
}

// spans is the newest such time that a predicate has counted.
type spans struct {
	columns [len(past.Sums{})]periods
	// older has the time that has left each column.
	older [len(past.Sums{})]*archive
	// ordinal is that of the last verdict to add any.
	ordinal uint64
}

// once is a predicate's tally that covers only new time, and lists the rest as repeats of the newest verdict.
type once struct{ *counter }

func (o once) cover(c past.Column, p past.Period) {
	if !p.Empty() {
		o.coverNew(c, p)
	}
}

func (t *counter) coverNew(c past.Column, span past.Period) {
	counted, expired := t.spans.archiveOf(c).around(t.verdictSpool(), t.spans.in(c), span)
	switch {
	case slices.Contains(spanColumns, c):
		counted = t.dropped.around(t.verdictSpool(), t.predicate.key, c, counted, span)
	case (c == past.Violated || c == past.ViolatedLeast) && !expired.Empty():
		// These must not count again.
		counted = slices.Clone(counted).with(expired)
	}
	rest := span
	for _, old := range counted {
		if again := (repeat{old.Clip(span), c, t.Last()}); !again.Empty() {
			t.cover(c, past.Period{From: rest.From, To: again.From})
			t.repeats.add(t.spool, t.predicate.key, again.Period, again.append)
			rest.From = again.To
		}
	}
	t.cover(c, rest)
	t.remember(c, span)
}

func (t *counter) remember(c past.Column, span past.Period) {
	if t.spans == nil {
		t.spans = new(spans)
	}
	all, most := t.spans.columns[c].with(span), t.periodsKept(c)
	kept := all[max(len(all)-most, 0):]
	if c != past.ViolatedMost {
		t.spans.older[c], kept = t.spans.older[c].spill(t.spool, all, most)
	}
	t.spans.columns[c], t.spans.ordinal = kept, t.Last()
}

func (s *spans) archiveOf(c past.Column) *archive {
	if s == nil {
		return nil
	}
	return s.older[c]
}

func (s *spans) in(c past.Column) periods {
	if s == nil {
		return nil
	}
	return s.columns[c]
}

func (t *counter) periodsKept(c past.Column) int {
	share := max(sharedPeriods/len(t.predicates), fewestPeriods)
	switch {
	case t.coverage != nil && c != past.ViolatedMost:
		// The whole of a member's absence may be judged again.
		return mostPeriods
	case c != past.Folded && c != past.Uncertain:
		return min(share, violatedPeriods)
	}
	return min(share, mostPeriods)
}

// within returns how much of a period is counted in a column.
func (s *spans) within(c past.Column, p past.Period) (length int64) {
	for _, counted := range s.in(c) {
		length += counted.Clip(p).Length()
	}
	return length
}

// repeat is a part of a verdict's time that was counted already. A report that reads the verdict again takes it off.
type repeat struct {
	past.Period
	column  past.Column
	ordinal uint64
}

func (p *repeat) append(b []byte) []byte {
	return varint.AppendUints(appendPeriod(b, p.Period), uint64(p.column), p.ordinal)
}

func readRepeat(r *varint.Reader) repeat {
	return repeat{readPeriod(r), past.Column(r.Uint()), r.Uint()}
}

func (s *spans) bytes() (n int) {
	if s == nil {
		return 0
	}
	for c, all := range s.columns {
		n += all.bytes() + s.older[c].bytes()
	}
	return n
}

func (s *spans) clone() *spans {
	if s == nil {
		return nil
	}
	copied := &spans{ordinal: s.ordinal, older: s.older}
	for c, all := range s.columns {
		copied.columns[c] = slices.Clone(all)
	}
	return copied
}

func (s *spans) append(b []byte) []byte {
	if s == nil {
		return append(b, 0)
	}
	b = varint.AppendUints(append(b, withArchives), s.ordinal)
	for c, all := range s.columns {
		b = s.older[c].append(all.append(b))
	}
	return b
}

func readSpans(r *varint.Reader) *spans {
	mark := r.Byte()
	if mark == 0 {
		return nil
	}
	s := &spans{ordinal: r.Uint()}
	for c := range s.columns {
		s.columns[c], s.older[c] = readPeriods(r), readArchive(r, mark)
	}
	return s
}
