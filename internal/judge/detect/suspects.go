package detect

import (
	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/track"
)

// Under wide bounds each end of a crowd takes a walk to each start. No other rule is judged meanwhile,
// so each such test is made once, and the search can stop between two ends and go on in a later turn.

const (
	// coldWalk multiplies the work of a crowd's walks, which are short, and begin in memory that no cache holds.
	coldWalk = 4
	// A turn does at least resumeWork for each member, so that most of it is not spent on going on.
	resumeWork = 16
)

// suspects is how far a search among some intervals has come. Starts only move back, so an end
// need not be tested again against those that it has passed.
type suspects struct {
	// mark is a hash of the intervals that the search began with, and first the one that started last.
	mark  uint64
	first int
	// ends lists those that may yet rule out a start. The last moved last, and is the likeliest to precede the latest.
	ends []int
	// listed says that a crowd's ends have all been put there, unless bounds clear them.
	listed bool
	// each is nil until an end is listed.
	each []suspect

	// The rest is not saved. The search stops at so much work, unless that is 0.
	stopAt int
	// all and latest tell by bounds which of a crowd's starts an end follows.
	all    starts
	latest []int64
}

// suspect is one member's interval.
type suspect struct {
	// from and end are positions.
	from, end uint64
	// passed counts the starts that the end does not precede, from the first round the group.
	passed int
	// unsure says that it may yet prove to.
	unsure bool
}

// resume takes a crowd's search to where it was left, if it began with the same intervals.
func (w *wide) resume(h *worker, cites []cite) *suspects {
	if len(cites) <= crowd {
		return &suspects{}
	}
	mark := uint64(w.moment)
	for i := range cites {
		c := &cites[i]
		for _, v := range [...]uint64{uint64(c.from.Track().Index), c.from.Pos(), c.start.Pos(), uint64(c.from.Label()), w.members[i].floor} {
			mark = mix(mark, v)
		}
	}
	s := w.suspects
	if s == nil || s.mark != mark || !s.kept(cites) {
		s = &suspects{mark: mark}
	}
	for i := range s.each {
		e := cites[i].from.Track().At(s.each[i].from)
		cites[i] = cite{from: e, start: startOf(e, w.members[i].floor)}
	}
	w.suspects, s.latest, s.stopAt = s, nil, h.work+max(h.share, resumeWork*len(cites))
	return s
}

// kept reports whether the intervals that the search has come to can still be read.
func (s *suspects) kept(cites []cite) bool {
	for i := range s.each {
		if len(s.each) != len(cites) || s.each[i].from < cites[i].from.Track().Oldest() {
			return false
		}
	}
	return true
}

func (s *suspects) begin(cites []cite, x int) {
	if s.each == nil {
		s.each, s.first = make([]suspect, len(cites)), x
		for i := range cites {
			s.each[i].from = cites[i].from.Pos()
		}
	}
}

// gaveWay takes a finding whose start has moved back, from the given event.
func (s *suspects) gaveWay(f *finding, cites []cite, x int, old track.At) {
	s.begin(cites, x)
	from := cites[f.start].from
	if from.ID().Stream != old.ID().Stream {
		// A message that never reached one incarnation may have reached the one before.
		for i := range s.each {
			s.each[i].unsure = true
		}
	}
	s.ends, s.each[f.start] = append(s.ends, f.end, f.start), suspect{from: from.Pos()}
}

// list adds the ends of a crowd that bounds leave in doubt. They must have been extended.
func (s *suspects) list(cites []cite, x int, epsilon int64) {
	s.begin(cites, x)
	s.sum(cites)
	for i := range cites {
		if s.all.passedBy(&cites[i], epsilon) == unproven && !s.all.allow(&cites[i], epsilon) {
			s.ends = append(s.ends, i)
		}
	}
	s.listed = true
}

func (s *suspects) sum(cites []cite) {
	s.all, s.latest = sumStarts(cites), make([]int64, len(cites))
	for i := range cites {
		s.latest[i] = cites[i].latest
	}
}

// retest looks among the suspects for an interval that closed before another began.
// In a burst a search takes hundreds of steps back, too many to judge all pairs at each.
func (w *wide) retest(h *worker, cites []cite, x int, s *suspects) finding {
	if len(s.ends) > 0 && len(cites) > crowd && s.latest == nil {
		s.sum(cites)
	}
	for ; len(s.ends) > 0; s.ends = s.ends[:len(s.ends)-1] {
		if s.stopAt > 0 && h.work >= s.stopAt {
			h.turn.more = true
			break
		}
		i := s.ends[len(s.ends)-1]
		if c := w.extendAround(h, cites, i, x); c.closed && !c.cut {
			if j := w.precededBy(h, cites, i, s); j >= 0 {
				return finding{outcome: apart, end: i, start: j}
			}
		}
	}
	return finding{}
}

// precededBy returns the next interval whose start follows the end of number i, or -1.
func (w *wide) precededBy(h *worker, cites []cite, i int, s *suspects) int {
	c, own := &cites[i], &s.each[i]
	if own.end != c.end.Pos() {
		*own = suspect{from: own.from, end: c.end.Pos()}
	}
	for earliest := s.all.earliestEnd(c, w.rule.epsilon); own.passed < len(cites); own.passed++ {
		j := (s.first + own.passed) % len(cites)
		if i == j || s.latest != nil && s.latest[j] < earliest {
			continue
		}
		h.work++
		o, how := w.rule.byClocks(c, cites[j].start)
		if o == apart {
			return j
		}
		if how == byBounds {
			continue
		}
		before := h.work
		answer := h.happenedBefore(c.end, cites[j].start).Answer
		if len(cites) > crowd {
			h.work += (coldWalk - 1) * (h.work - before)
		}
		if answer == track.Yes {
			return j
		}
		own.unsure = own.unsure || answer != track.No
	}
	return -1
}

// judgeSuspects judges extended intervals. It repeats no walks from the ends that certainly precede no start.
func (w *wide) judgeSuspects(h *worker, cites []cite, s *suspects) finding {
	for i, own := range s.each {
		c := &cites[i]
		c.precedesNone = own.passed == len(cites) && !own.unsure && c.closed && !c.cut && own.end == c.end.Pos()
	}
	f := h.judgeAll(w.rule, cites, func(i int) track.At { return w.beside(h, i) })
	for i := range s.each {
		cites[i].precedesNone = false
	}
	return f
}

func (s *suspects) visit(c *serial.Codec) {
	serial.Ints(c, &s.mark)
	serial.Ints(c, &s.first)
	c.Bools(&s.listed)
	serial.Slice(c, &s.ends, func(i *int) { serial.Ints(c, i) })
	serial.Slice(c, &s.each, func(own *suspect) {
		serial.Ints(c, &own.from, &own.end)
		serial.Ints(c, &own.passed)
		c.Bools(&own.unsure)
	})
}
