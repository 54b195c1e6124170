package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/groupskew"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/tally"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// sweptEvents is how many events of its busiest member a sweep takes, and sweptPerWork how many are a unit of work.
const sweptEvents, sweptPerWork = 48, 4

// part is a time in which a member adds to the total, or is doubtful and so may.
type part struct {
	// event is the first one swept of an interval. For a doubt it is the one that ends it, if any does.
	event track.At
	// closer is the event that opens the next interval, if that is what ends this one.
	closer track.At
	// It is in force from one label up to end. It may overlap what begins by label reach.
	from, end, reach int64
	// most is no less than its weight, which is 0 until it is needed.
	most   float64
	weight int64
	// number is its place in the sweep.
	member, number int32
	// doubt is as in wide.doubts, or noDoubt.
	doubt int16
	// clipped says that event stands for the interval's start, which was read on a bad clock.
	clipped bool
	// cited is made when it is first a candidate.
	cited *cite
}

// countSweep holds the parts of all a count's members, from its moment up to a label. It lasts for one turn.
type countSweep struct {
	wide     *wide
	from, to int64
	parts    []part
	// inOrder has them by their starts, unless the total never suffices.
	inOrder             []*part
	byEstimates, byHLCs axis
	// near has those of the last census, which had come as far as index begun of inOrder.
	near  []*part
	begun int
	// tested has the outcomes that took more than clocks.
	tested map[question]outcome
	// walked is the work of those tests that counts towards making pasts, and aimedTo the label up to which those have all the ends.
	walked  int
	pasts   track.Pasts
	aimedTo int64
	// known and doubted bound the total of each kind of part, and most is the greatest sum of both.
	known, doubted tally.Tally
	most           float64
	// need and heaviest are the rule's.
	need, heaviest float64
	// missing is the weight of the members that the group's size lacks, and lasting adds those in doubt throughout.
	missing, lasting float64
	// slack is how far from its label an opening may have happened, and stagger is as in groupskew.
	slack, stagger int64
	// dip is how far below its label an opening may have been read, where no clock has bounds.
	dip int64
	// live says that some member is, doubtful that some is in doubt, and skewed that its clock is.
	measured, live, doubtful, skewed bool
	work                             int
	// tolerance is set in a skew window. A clock that is outside it is doubtful, and others sums up the rest.
	tolerance   event.Range
	others      groupskew.Summary
	newestOther *skew.Clock
	// blamesSteps says that so is one whose steps were left to its partners to show.
	blamesSteps bool
}

// take sweeps from the moment up to end at most. In a skew window it reports false
// if the members that it can blame do not account for the skew, so that all are doubtful.
func (s *countSweep) take(h *worker, w *wide, end int64, window bool) bool {
	before, present, r := h.work, 0, w.rule
	s.wide, s.from, s.to = w, w.moment, end
	s.need, s.heaviest = float64(r.count.Need()), float64(r.count.Heaviest())
	slack, unheard, events := int64(0), false, uint64(sweptEvents)
	if w.moment < w.count.busyTo {
		// It should hold a whole batch.
		events *= 2
	}
	for _, m := range w.members {
		m.seek(h, s.from)
		if e := m.track.Ready(m.hint + events); e.OK() && e.Label() > s.from {
			s.to = min(s.to, e.Label())
		}
		unheard = unheard || m.passed
		until := m.until
		if m.left() && !m.silent {
			// Its last interval ends at its last event, of which it is still a member.
			until--
		}
		if until > s.from {
			present, s.to = present+1, min(s.to, until)
		}
	}
	if s.missing = 0; w.roster != nil {
		s.missing = float64(max(w.roster.size-present, 0)) * s.heaviest
	}
	slack = max(slack, w.clocks.Slack(s.from, s.to+r.reach()))
	s.measured, s.live = w.clocks.Slack(s.from, s.to) <= r.epsilon/2, w.hasLiveMember()
	s.slack, s.stagger = r.reach(), w.clocks.StaggerFrom(s.from)
	// Without bounds, the slack is a reach and the greatest dip so far.
	s.dip = max(slack-r.reach(), 0)
	if (unheard || s.missing > 0) && !h.finished {
		// It may yet prove to have opened an interval, on a clock of any quality.
		s.dip, slack = max(s.dip, r.epsilon), r.reach()
	}
	if w.measuring {
		slack += r.labelError()
	}
	if r.refute {
		s.slack = min(slack, r.reach())
	}
	defer func() { s.work = h.work - before }()
	if !window {
		s.read(h, event.Range{})
		return true
	}
	centre := w.usualOffset()
	// Two clocks within half of epsilon cannot be skewed, but one that is far out should not take the others with it.
	explains := func(tolerance int64) bool {
		s.read(h, event.Range{Lo: centre - tolerance, Hi: centre + tolerance})
		return s.explainsSkew()
	}
	// A clock that has stepped is spared unless another is too coarse to show where that has put it.
	for _, s.blamesSteps = range []bool{false, true} {
		if explains(r.epsilon) || explains(max(r.epsilon/2, 1)) {
			return true
		}
		if !s.others.Limited() {
			break
		}
	}
	return false
}

func (s *countSweep) read(h *worker, tolerance event.Range) {
	s.parts, s.skewed, s.tolerance, s.others, s.newestOther = s.parts[:0], false, tolerance, groupskew.Summary{}, nil
	s.walked, s.aimedTo = 0, s.from
	s.tested, s.byEstimates.spans, s.byHLCs.spans = nil, s.byEstimates.spans[:0], s.byHLCs.spans[:0]
	for i, m := range s.wide.members {
		h.work += s.readMember(h, int32(i), m) / sweptPerWork
	}
	s.known.Reset(s.from, s.to)
	s.doubted.Reset(s.from, s.to)
	s.lasting = s.missing
	for i := range s.parts {
		s.parts[i].number = int32(i)
		switch p := &s.parts[i]; {
		case p.reach < s.from:
		case p.doubt == noDoubt:
			s.known.Add(int(p.member), p.from, p.reach, p.most)
		default:
			s.doubted.Add(int(p.member), p.from, p.reach, p.most)
			if p.from <= s.from && p.end >= s.to {
				s.lasting += p.most
			}
		}
	}
	doubted := s.doubted.Close() + s.missing
	s.most, s.doubtful = s.known.Close()+doubted, doubted > 0
	s.inOrder, s.near, s.begun = s.inOrder[:0], s.near[:0], 0
	for i := 0; i < len(s.parts) && s.suffices(s.most); i++ {
		s.inOrder = append(s.inOrder, &s.parts[i])
	}
	slices.SortFunc(s.inOrder, byStart)
}

func byStart(a, b *part) int {
	if a.from != b.from {
		return cmp.Compare(a.from, b.from)
	}
	return int(a.number - b.number)
}

// reachOf returns the last label at which an opening may overlap the interval that e closes.
func (s *countSweep) reachOf(e track.At) int64 { return s.reachWith(e, 0) }

// reachWith is reachOf for an end that may be later than e's bounds by overhang.
func (s *countSweep) reachWith(e track.At, overhang int64) int64 {
	r := s.wide.rule
	// Labels rule it out only where bounds tie them down. Otherwise it takes readings.
	if near := s.slack + s.wide.slackOf(e.Clock()) + min(overhang, r.reach()); near < r.reach() {
		return e.Label() + near
	}
	if !s.wide.reported && !s.wide.measuring {
		return e.Label() + r.epsilon + s.dip + s.stagger
	}
	return e.Label() + r.reach() + s.stagger
}

// firstToRead returns the member's earliest event that bears on the sweep.
func (s *countSweep) firstToRead(m *member) track.At {
	first := max(m.first, m.track.Oldest())
	if first >= m.stop {
		return track.At{}
	}
	e := m.track.Ready(max(min(m.hint, m.stop), first+1) - 1)
	for e.OK() && e.Pos() > max(first, m.floor) && !e.Has(track.Bad|track.Stepped) && s.reachWith(e, e.Overhang()) >= s.from {
		e = e.Prev()
	}
	return e
}

// readMember lists a member's parts, and returns how many events it read.
func (s *countSweep) readMember(h *worker, i int32, m *member) (events int) {
	r, e := s.wide.rule, s.firstToRead(m)
	if !e.OK() || e.Label() > max(s.from, s.wide.count.spansFrom) {
		s.doubt(i, doubtGap, skyline.Ground, e)
	}
	// open says that the newest part is an interval that has yet to end.
	open, clipped := false, e.OK() && e.Has(track.Stepped)
	for ; e.OK() && e.Label() < s.to; events++ {
		if !open && !clipped && s.tolerance.Width() == 0 && e.Pos() >= m.floor {
			idle := s.idleFrom(m, e)
			e.Index, events = e.Index+idle, events+idle
		}
		next := e.Next()
		if e.Pos()+1 == m.stop {
			next = track.At{}
		}
		class := e.Class(&r.matcher)
		doubt := s.doubtAfter(m, e, next, class)
		if open && e.Has(track.Opens) {
			s.end(e)
			s.parts[len(s.parts)-1].closer, open = e, false
		}
		if !open && class >= holds && doubt < doubtSkew && !e.Has(track.Bad) {
			p := part{event: e, from: e.Label(), end: forever, reach: forever, most: float64(rules.Class(class).MostWeight()), member: i, doubt: noDoubt, clipped: clipped}
			if !e.Has(track.Opens) {
				p.from = s.startOf(&p).Label()
			}
			s.parts, open = append(s.parts, p), true
		}
		if open && doubt != noDoubt {
			s.end(e)
			open = false
		}
		clipped = doubt != noDoubt
		if !next.OK() {
			s.doubtEnd(h, i, m, e, doubt)
		} else if doubt != noDoubt {
			s.doubt(i, doubt, e.Label(), next)
		}
		e = next
	}
	return events
}

// idleFrom counts the events from e on, within its chunk and the sweep, that neither add to the total nor are in doubt. It leaves the last to be read.
func (s *countSweep) idleFrom(m *member, e track.At) (idle int) {
	keys, _ := e.Chunk.Keys(&s.wide.rule.matcher)
	keys, points := keys[e.Index:], e.Chunk.Points[e.Index:e.Chunk.Ready()]
	for most := int(min(uint64(len(points)), m.stop-e.Pos())) - 1; idle < most; idle++ {
		if next := &points[idle+1]; keys[idle].Class() != never || (points[idle].Flags|next.Flags)&track.Odd != 0 || next.Label >= s.to {
			break
		}
	}
	return idle
}

// end closes the newest part at e.
func (s *countSweep) end(e track.At) {
	p := &s.parts[len(s.parts)-1]
	p.end, p.reach = e.Label(), s.reachOf(e)
}

func (s *countSweep) startOf(p *part) track.At {
	if p.clipped {
		return p.event
	}
	return startOf(p.event, s.wide.members[p.member].floor)
}

// doubtAfter returns what is wrong with a member between e, which is of that class, and its next event, if it has one.
func (s *countSweep) doubtAfter(m *member, e, next track.At, class uint16) int64 {
	doubt := int64(noDoubt)
	switch {
	case !next.OK() && blames(e, track.Bad):
		doubt = doubtSkew
	case !next.OK():
		doubt = doubtGap
	case class == wild || e.Odd() || next.Odd():
		doubt = s.wide.doubtBetween(e, next)
	}
	if doubt < doubtSkew && (e.Pos() < m.floor || s.tolerance.Width() > 0 && s.blames(m, e, next)) {
		return doubtSkew
	}
	return doubt
}

// doubt makes a member doubtful from a label up to an event, or for good.
func (s *countSweep) doubt(member int32, doubt, from int64, until track.At) {
	s.doubtUpTo(s.heaviest, member, doubt, from, until)
}

// doubtUpTo is doubt for a member that weighs no more than most meanwhile.
func (s *countSweep) doubtUpTo(most float64, member int32, doubt, from int64, until track.At) {
	p := part{event: until, from: from, end: forever, reach: forever, most: most, member: member, doubt: int16(doubt)}
	if until.OK() {
		p.end, p.reach = until.Label(), s.reachOf(until)
	}
	if doubt >= doubtSkew {
		p.end, p.reach, s.skewed = max(p.end, from+1), max(p.reach, from+1), true
	}
	if n := len(s.parts) - 1; n >= 0 && s.parts[n].member == member && s.parts[n].doubt == p.doubt && s.parts[n].most == most && s.parts[n].end >= from {
		p.from, p.end, p.reach = s.parts[n].from, max(p.end, s.parts[n].end), max(p.reach, s.parts[n].reach)
		s.parts = s.parts[:n]
	}
	if p.from < p.end {
		s.parts = append(s.parts, p)
	}
}

// doubtEnd deals with the time after a member's last event. If a file is cut there, its state is taken to go on.
func (s *countSweep) doubtEnd(h *worker, i int32, m *member, last track.At, doubt int64) {
	known := !last.Has(track.Unknown) && last.Class(&s.wide.rule.matcher) != wild
	switch {
	case m.left() && !m.silent, m.cutOff && m.exited(h):
		// A dispute with its clock never ends, and is no other's fault.
		s.skewed = s.skewed || doubt >= doubtSkew
	case !m.cutOff || !known:
		s.doubt(i, doubt, last.Label(), track.At{})
	case s.wide.rule.weigh(last) > 0:
		s.doubtUpTo(float64(s.wide.rule.weigh(last)), i, doubt, last.Label(), track.At{})
	}
}
