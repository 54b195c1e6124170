package bytime

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A violation is published as it begins, and has no end. But a predicate's verdicts leave no holes,
// so it is violated from then until its next verdict begins. That time is a stretch.

// longStretch is the length above which a stretch is listed. A shorter one is found by reading the verdicts around it.
const longStretch = int64(time.Second / 4)

// stretch is the violated time that follows the violations which begin at one moment. Its To is unset while it is open.
type stretch struct {
	past.Period
	// ordinal and reach are those of the one that lasts longest. Ordinal 0 means no stretch.
	ordinal uint64
	reach   past.Reach
	// certain is the time that their clock bounds prove violated, and possible all that those allow to be.
	// They are kept as periods, and not as lengths, so that the end of a report's range may cut them anywhere.
	certain, possible past.Period
	// best adds up those whose whole overlap is known, and unknown says that there are others.
	best int64
	// blur is how far its To may be out.
	blur            int64
	proven, unknown bool
	// broken says that only certain is proven, since the condition may have lapsed at other times.
	broken bool
	// resumed says that it was going on before its From, so a late verdict may cite it too.
	resumed bool
	// relieved says that it is the whole time of a witness that outlasted the start of the next. That is for reads, and does not count.
	relieved bool
	// proof is the ordinal of the verdict that past.Confirms it, if any.
	proof uint64
}

// relievedBy returns that time, given the predicate's next verdict.
func (s *stretch) relievedBy(v *verdict.Verdict, late bool) stretch {
	if late || past.EndOfLast(v) <= v.From {
		return stretch{}
	}
	p := past.Period{From: s.From, To: past.EndOfLast(v)}
	return stretch{Period: p, possible: p, ordinal: s.ordinal, relieved: true}
}

// confirmedBy reports whether a verdict is an open stretch's late proof. The stretch's own verdict may be put off by a nanosecond.
func (s *stretch) confirmedBy(v *verdict.Verdict) bool {
	return s.ordinal != 0 && (s.From == v.From || s.From == v.From+1) && past.Confirms(v)
}

// follow takes the predicate's next verdict. If that ends a stretch, it fills ended, which must be zero.
func (s *stretch) follow(v *verdict.Verdict, ordinal uint64, late bool, ended *stretch) {
	switch {
	case late && v.Status == verdict.Violated:
		if s.confirmedBy(v) {
			s.proof = ordinal
		}
		ended.include(v, ordinal)
		var held event.Range
		if v.Proven && !v.Folded {
			held = v.Held
		}
		ended.end(past.Extent(v).To, held)
		return
	case late:
		return
	case s.ordinal != 0 && past.Ends(v, s.From):
		*ended = *s
		*s = stretch{}
		ended.end(v.From, v.Held)
		if v.Status == verdict.Violated && v.Overlap == ended.reach.Overlap {
			// It is reported again, as at a change of rules, and the rest of its overlap counts there.
			ended.best = min(ended.best, ended.Length())
		}
	}
	if v.Status == verdict.Violated {
		s.include(v, ordinal)
	}
}

func (s *stretch) include(v *verdict.Verdict, ordinal uint64) {
	epsilon := int64(v.Epsilon)
	t := verdict.Timing{Start: event.Range{Lo: v.From - epsilon, Hi: v.From + epsilon}, End: event.Range{Lo: v.From, Hi: past.Latest}}
	s.blur = max(s.blur, epsilon)
	if v.Margins.Known {
		t.Start, t.End, t.Whole = v.StartRange(), v.EndRange(), v.Margins.Whole
		s.blur = max(s.blur, min(t.Start.Hi/2-t.Start.Lo/2, mostBlur))
	}
	if len(v.Processes) != 2 {
		// A wider rule does not cite all its violations.
		t.End.Hi, t.Whole = past.Latest, false
	}
	// Intervals that began before their rule did count only from then.
	s.possible = s.possible.Join(past.Period{From: max(t.Start.Lo, v.From-2*s.blur), To: t.End.Hi})
	if v.Folded {
		// The violation that it cites may outlast it.
		s.From, s.ordinal, s.certain.From, s.unknown, s.proven = v.To, ordinal, v.To+epsilon, true, v.Proven
		return
	}
	if reach := past.ReachOf(v); s.ordinal == 0 || reach.Exceeds(s.reach) {
		s.From, s.ordinal, s.reach, s.proven, s.certain = v.From, ordinal, reach, v.Proven, past.Period{From: t.Start.Hi, To: t.End.Lo}
	}
	if t.Whole {
		s.best += max(v.Overlap, 0)
	}
	s.unknown, s.resumed = s.unknown || !t.Whole, s.resumed || past.Began(v) < v.From
}

// mostBlur is more than margins can hold, and keeps sums of times from overflowing.
const mostBlur = int64(time.Hour)

// end takes a time, and a verdict.Verdict.Held that may be unset. Intervals that do not overlap are given one nanosecond, which is no violated time.
func (s *stretch) end(at int64, held event.Range) {
	s.To = s.From
	if at > s.From+1 {
		s.To = at
	}
	if held != (event.Range{}) {
		s.certain, s.broken = past.Period{From: held.Lo, To: held.Hi}, true
	}
}

// most returns the time that an ended stretch can have taken.
func (s *stretch) most() past.Period {
	most := s.possible
	outlastsCited := s.unknown && most.To < s.To || most.To < s.To-s.blur
	if outlastsCited || most.To > s.To+2*s.blur {
		most.To = s.To + s.blur
	}
	return most
}

// least returns the time that an ended stretch surely took.
func (s *stretch) least() past.Period {
	switch {
	case s.broken:
		return s.Clip(s.certain)
	case s.proven:
		return s.Clip(past.Period{From: s.certain.From, To: max(s.certain.To, s.To-s.blur)})
	}
	return past.Period{}
}

// onlyPossible reports whether it is a part of a group's late violation that adds to nothing but the most. Its date means nothing.
func (s *stretch) onlyPossible() bool { return s.Empty() && s.broken && !s.proven }

// extent holds all the time in which an ended stretch counts.
func (s *stretch) extent() past.Period { return s.Join(s.most()) }

func (s *stretch) long() bool { return s.extent().Length() > longStretch }

// tally takes amounts at a time, and times that count by their length.
type tally interface {
	add(c past.Column, at, amount int64)
	cover(c past.Column, p past.Period)
}

// count adds a stretch that has ended. Its length is out by at most epsilon, as a clear span's is, and the cited overlaps are far
// closer. They differ from it by more only if it is a part of them, as at a change of rules.
func (s *stretch) count(t tally) {
	if s.relieved {
		return
	}
	length, best := s.Length(), s.best
	switch {
	case best > length+s.blur || !s.unknown && best < length-s.blur:
		best = length
	case s.unknown:
		best += length
	}
	// It counts in the middle of the stretch, and at the start what does not fit.
	fits := min(best, length)
	from := s.From + (length-fits)/2
	t.cover(past.Violated, past.Period{From: from, To: from + fits})
	t.add(past.Violated, s.From, best-fits)
	t.cover(past.ViolatedMost, s.most())
	if least := s.least(); !least.Empty() {
		t.cover(past.ViolatedLeast, least)
	}
}

// citedByFold is the part of a fold that counts as violated.
func citedByFold(v *verdict.Verdict) past.Period {
	return past.Between(v.From, min(v.To, past.CitedEnd(v)))
}

// count adds what a verdict shows by itself, but for its span.
func count(t tally, v *verdict.Verdict, late bool) {
	if v.Status != verdict.Violated || v.Extends() {
		return
	}
	if !late || !past.Confirms(v) {
		t.add(past.Violations, v.From, 1)
	}
	if v.Proven {
		t.add(past.Proven, v.From, 1)
	}
	if v.Folded && (!late || !ofGroup(v)) {
		t.cover(past.Violated, citedByFold(v))
	}
}

func (s *stretch) append(b []byte) []byte {
	b = varint.AppendUints(b, s.ordinal)
	if s.ordinal == 0 {
		return b
	}
	b = varint.AppendInts(appendPeriod(b, s.Period), s.reach.End-s.From, s.reach.Overlap, s.certain.From-s.From, s.certain.To-s.From,
		s.possible.From-s.From, s.possible.To-s.From, s.best, s.blur, int64(varint.Bit(s.proven, 1)), int64(varint.Bit(s.unknown, 1)), int64(varint.Bit(s.broken, 1)),
		int64(varint.Bit(s.resumed, 1)|varint.Bit(s.relieved, 2)|varint.Bit(s.proof != 0, 4)))
	if s.proof != 0 {
		b = varint.AppendUints(b, s.proof)
	}
	return b
}

func readStretch(r *varint.Reader) stretch {
	ordinal := r.Uint()
	if ordinal == 0 {
		return stretch{}
	}
	p := readPeriod(r)
	beside := func() past.Period { return past.Period{From: p.From + r.Int(), To: p.From + r.Int()} }
	s := stretch{p, ordinal, past.Reach{End: p.From + r.Int(), Overlap: r.Int()}, beside(), beside(), r.Int(), r.Int(), r.Int() != 0, r.Int() != 0, r.Int() != 0, false, false, 0}
	flags := r.Int()
	s.resumed, s.relieved = flags&1 != 0, flags&2 != 0
	if flags&4 != 0 {
		s.proof = r.Uint()
	}
	return s
}
