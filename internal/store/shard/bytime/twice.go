package bytime

import (
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// One violation of a pair may be reported twice: late, and again from a change of rules or the end of a gap. To remember the time
// of every violation would cost too much. But a late one begins where its rule was in doubt or did not run, so of the rule's own
// it is enough to remember those that may have begun there too.
//
// Violated time that is forgotten is taken to be counted, so that a second report adds only to the most.

// pairMemory is what a pair needs for that, beside its spans. Most pairs never have any of those.
type pairMemory struct {
	// unjudgedTo ends the newest time that a late violation may cite. It is Latest while the rule does not run.
	unjudgedTo int64
	// first is the violated time with which the rule began, unless that is in the spans.
	first past.Period
	// counted says how far its violations reach, and forgotten how far they may have when it was last dropped.
	counted, forgotten violatedEnds
}

// violatedEnds are the times by which some violations had all ended, and the late ones among them.
type violatedEnds struct{ all, late int64 }

func (e violatedEnds) join(o violatedEnds) violatedEnds {
	return violatedEnds{max(e.all, o.all), max(e.late, o.late)}
}

// follow takes the pair's next verdict.
func (m *pairMemory) follow(v *verdict.Verdict, late bool) {
	if late {
		return
	}
	if m.unjudgedTo == past.Latest {
		// The rule's own verdicts are in order, so only late ones can have reached further.
		m.unjudgedTo, m.forgotten.all = v.From, max(min(m.forgotten.all, v.From), m.forgotten.late)
	}
	switch {
	case v.Ended:
		m.unjudgedTo = past.Latest
	case v.Reason == verdict.Gap || v.Reason == verdict.Relay:
		m.unjudgedTo = max(m.unjudgedTo, v.To)
	}
}

// mayRepeat reports whether a late verdict may also cite one of the rule's own stretches.
func (m *pairMemory) mayRepeat(s *stretch) bool {
	return s.resumed || min(s.From, s.possible.From) <= max(m.unjudgedTo, m.counted.late)
}

// tallyFor returns the tally to count a stretch in, unless that is a group's late one.
func (t *counter) tallyFor(s *stretch, pair, late bool) tally {
	var plain tally = t
	if pair {
		plain = t.tallyOf(s, late)
	}
	if t.coverage != nil && (t.spans.within(past.Violated, s.Period) > 0 || t.spans.archiveOf(past.Violated).span().Meets(s.Period)) {
		return once{t}
	}
	return plain
}

// tallyOf notes a pair's violated time, and returns the tally to count it in.
func (t *counter) tallyOf(s *stretch, late bool) tally {
	m := &t.pair
	m.counted.all = max(m.counted.all, s.To)
	switch {
	case late:
		m.counted.late = max(m.counted.late, s.To)
		t.takeAsCounted(past.Period{To: m.forgotten.all}.Clip(s.Period))
		t.takeAsCounted(m.first.Clip(s.Period))
	case !m.mayRepeat(s):
		return t
	case s.From < m.forgotten.late:
		t.takeAsCounted(past.Period{To: m.forgotten.late}.Clip(s.Period))
	case t.spans == nil && (m.first.Empty() || m.first.To == s.From):
		m.first = m.first.Join(s.Period)
		return t
	}
	return once{t}
}

// countedOf returns the time that an open stretch would leave out if it ended now.
func (x *Index) countedOf(key string, open *stretch) *spans {
	p := x.byKey[identityOf(key)]
	t := counter{x, &predicate{active: active{pair: p.pair, spans: p.spans.clone(), coverage: p.coverage}}}
	_, repeats := t.tallyFor(open, true, false).(once)
	if repeats {
		return t.spans
	}
	return nil
}

// takeAsCounted leaves a period out of the estimate and the least from now on.
func (t *counter) takeAsCounted(p past.Period) {
	if !p.Empty() {
		t.remember(past.Violated, p)
		t.remember(past.ViolatedLeast, p)
	}
}

func (e violatedEnds) append(b []byte) []byte { return varint.AppendInts(b, e.all, e.late) }

func readViolatedEnds(r *varint.Reader) violatedEnds { return violatedEnds{r.Int(), r.Int()} }

func (m *pairMemory) append(b []byte) []byte {
	return m.forgotten.append(m.counted.append(appendPeriod(varint.AppendInts(b, m.unjudgedTo), m.first)))
}

func readPairMemory(r *varint.Reader) pairMemory {
	return pairMemory{r.Int(), readPeriod(r), readViolatedEnds(r), readViolatedEnds(r)}
}
