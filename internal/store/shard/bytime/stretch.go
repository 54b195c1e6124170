package bytime

import (
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A violation is published as it begins, and has no end. But a predicate's verdicts leave no holes,
// so it is violated from then until its next verdict begins. That time is a stretch.

// longStretch is the length above which a stretch is listed. A shorter one is found by reading the verdicts around it.
const longStretch = int64(time.Second / 4)

// unlimited stands for a time to which clock bounds set no limit.
const unlimited = -1

// stretch is the violated time that follows the violations which begin at one moment. Its To is unset while it is open.
type stretch struct {
	past.Period
	// ordinal and reach are those of the one that lasts longest. Ordinal 0 means no stretch.
	ordinal uint64
	reach   past.Reach
	// least is what their clock bounds prove. best and most add up those whose whole overlap is known, and unknown says that there are others.
	least, best, most, epsilon int64
	proven, unknown            bool
	// othersMost is the most for those others: one that is still open ends no later than its partner that has closed.
	othersMost int64
}

// follow takes the predicate's next verdict, and returns the stretch that this ends, if any.
func (s *stretch) follow(v *verdict.Verdict, ordinal uint64) (ended stretch) {
	if s.ordinal != 0 && past.Ends(v, s.From) {
		ended, *s = s.until(v.From), stretch{}
	}
	if v.Status != verdict.Violated {
		return ended
	}
	if v.Folded {
		// The violation that it cites may outlast it.
		*s = stretch{Period: past.Period{From: v.To}, ordinal: ordinal, unknown: true, othersMost: unlimited, epsilon: int64(v.Epsilon), proven: v.Proven}
		return ended
	}
	if reach := past.ReachOf(v); s.ordinal == 0 || reach.Exceeds(s.reach) {
		s.From, s.ordinal, s.reach, s.epsilon, s.proven = v.From, ordinal, reach, int64(v.Epsilon), v.Proven
	}
	s.least += v.LeastOverlap()
	most, limited := v.MostOverlap()
	switch {
	case !limited || len(v.Processes) != 2: // A wider rule does not cite all its violations.
		s.unknown, s.othersMost = true, unlimited
	case v.Margins.Whole:
		s.best, s.most = s.best+max(v.Overlap, 0), s.most+most
	case s.othersMost != unlimited:
		s.unknown, s.othersMost = true, s.othersMost+most
	}
	return ended
}

// until returns the stretch, ended at a time. Intervals that do not overlap are given one nanosecond, which is no violated time.
func (s stretch) until(end int64) stretch {
	s.To = s.From
	if end > s.From+1 {
		s.To = end
	}
	return s
}

func (s *stretch) long() bool { return s.Length() > longStretch }

// tally takes amounts at a time, and times that count by their length.
type tally interface {
	add(c past.Column, at, amount int64)
	cover(c past.Column, p past.Period)
}

// count adds a stretch that has ended. Its length is out by at most epsilon, as a clear span's is, and the cited overlaps are far
// closer. They differ from it by more only if it is a part of them, as at a change of rules.
func (s *stretch) count(t tally) {
	length := s.Length()
	least, best, most := s.least, s.best, s.most
	switch {
	case best > length+s.epsilon || !s.unknown && best < length-s.epsilon:
		best, most = length, length+s.epsilon
	case s.unknown && s.othersMost >= length:
		best, most = best+length, most+min(s.othersMost, length+s.epsilon)
	case s.unknown:
		best, most = best+length, most+length+s.epsilon
	}
	if s.proven {
		least = max(least, length-s.epsilon)
	}
	s.spread(t, past.Violated, best)
	s.spread(t, past.ViolatedLeast, min(least, best))
	s.spread(t, past.ViolatedMost, most)
}

// spread counts some time in the middle of the stretch, and at its start what does not fit.
func (s *stretch) spread(t tally, c past.Column, ns int64) {
	fits := min(ns, s.Length())
	from := s.From + (s.Length()-fits)/2
	t.cover(c, past.Period{From: from, To: from + fits})
	t.add(c, s.From, ns-fits)
}

// count adds what a verdict shows by itself.
func count(t tally, v *verdict.Verdict, late bool) {
	// A late span repeats doubt that its rule has published, unless its message says why decided time is in doubt after all.
	if v.Status == verdict.Uncertain && (!late || v.Reason == verdict.Gap && v.Message != "") {
		t.cover(past.Uncertain, past.Between(v.From, v.To))
	}
	if v.Status != verdict.Violated {
		return
	}
	t.add(past.Violations, v.From, 1)
	if v.Proven {
		t.add(past.Proven, v.From, 1)
	}
	switch {
	case v.Folded:
		whole := past.Between(v.From, v.To)
		t.cover(past.Violated, whole.Clip(past.Between(v.From, v.From+past.CitedOverlap(v))))
		t.cover(past.ViolatedMost, whole)
		t.cover(past.Folded, whole)
	case late:
		var alone stretch
		alone.follow(v, 1)
		alone = alone.until(past.Extent(v).To)
		alone.count(t)
	}
}

func (s *stretch) append(b []byte) []byte {
	b = varint.AppendUints(b, s.ordinal)
	if s.ordinal == 0 {
		return b
	}
	return varint.AppendInts(appendPeriod(b, s.Period), s.reach.End-s.From, s.reach.Overlap, s.least, s.best, s.most, s.epsilon,
		int64(varint.Bit(s.proven, 1)), int64(varint.Bit(s.unknown, 1)), s.othersMost)
}

func readStretch(r *varint.Reader) stretch {
	ordinal := r.Uint()
	if ordinal == 0 {
		return stretch{}
	}
	p := readPeriod(r)
	return stretch{p, ordinal, past.Reach{End: p.From + r.Int(), Overlap: r.Int()}, r.Int(), r.Int(), r.Int(), r.Int(), r.Int() != 0, r.Int() != 0, r.Int()}
}

// appendKey names a predicate across the versions of its rule. RULE/via/C has the key of RULE.
func appendKey(b []byte, rule string, processes []string) []byte {
	rule, _, _ = strings.Cut(rule, "/via/")
	b = varint.AppendBytes(b, rule)
	for _, name := range processes {
		b = varint.AppendBytes(b, name)
	}
	return b
}

func parseKey(key string) (rule string, processes []string) {
	r := varint.NewReader([]byte(key))
	for rule = r.Text(); r.Len() > 0; {
		processes = append(processes, r.Text())
	}
	return rule, processes
}
