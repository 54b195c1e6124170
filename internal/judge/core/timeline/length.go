package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// start says when a witness began, and needs no page.
type start struct {
	// points has the last few of its opening events, the latest first. The others came at most margin after that one.
	points []column.Point
	margin int64
	// vague says that nothing proves this margin.
	vague bool
}

const mostPoints = 4

// startOf returns that of a witness which is found at a label.
func startOf(t *Turn, intervals []*column.Interval, label int64) start {
	well := label - clock.MostReach(t.Judge.Epsilon)
	points := t.Out.points[:0]
	for _, x := range intervals {
		p := x.Open
		if p.Label() < well {
			// A start of long ago may share no reference with what is to come, and any later event will do.
			p = eventBefore(t, x, well)
		}
		points = append(points, p)
	}
	t.Out.points = points
	return newStart(t, points)
}

func eventBefore(t *Turn, x *column.Interval, label int64) column.Point {
	for p := range t.Judge.Reader.Around(x, label, label) {
		return *p
	}
	return x.Open
}

func newStart(t *Turn, points []column.Point) (s start) {
	slices.SortStableFunc(points, func(a, b column.Point) int { return cmp.Compare(b.Label(), a.Label()) })
	n := min(len(points), mostPoints)
	for i := range points[n:] {
		before, basis := least(t, &points[n+i], &points[0])
		s.margin, s.vague = max(s.margin, -before), s.vague || basis == clock.None
	}
	s.points = slices.Clone(points[:n])
	clocks := make([]clock.Clock, n)
	for i := range n {
		clocks[i], s.points[i].Clock = *points[i].Clock, &clocks[i]
	}
	return s
}

// detach returns a point that outlasts its page.
func detach(p column.Point) column.Point {
	p.Clock = new(*p.Clock)
	return p
}

// elapsed bounds the time from one event to another but for drift, and says on what the low end rests.
// Epsilon counts even between two events of one process, since a clock that nothing measures may wander that far.
func elapsed(t *Turn, from, to *column.Point) (event.Range, clock.Basis) {
	skew, basis := t.Judge.Difference(to.Clock, from.Clock)
	lead := to.Time - from.Time
	return event.Range{Lo: max(lead-skew.Hi, column.Dawn), Hi: min(lead-skew.Lo, -column.Dawn)}, basis
}

func least(t *Turn, from, to *column.Point) (int64, clock.Basis) {
	r, basis := elapsed(t, from, to)
	return r.Lo, basis
}

func most(t *Turn, from, to *column.Point) int64 {
	r, _ := elapsed(t, from, to)
	return r.Hi
}

// until returns the time that has surely passed from the start to an event, and on what that rests.
func (s *start) until(t *Turn, p *column.Point) (int64, clock.Basis) {
	if s.vague {
		return 0, clock.None
	}
	length, basis := least(t, &s.points[0], p)
	length -= s.margin
	for i := range s.points[1:] {
		other, otherBasis := least(t, &s.points[1+i], p)
		length, basis = min(length, other), min(basis, otherBasis)
	}
	return length, basis
}

// mostStarts bounds a stretch's starts. With more, it is measured by its labels alone.
const mostStarts = 8

// allowFor notes that the stretch may have begun with another witness than its first.
func (s *stretch) allowFor(t *Turn, other start) {
	same := func(known start) bool {
		return slices.EqualFunc(known.points, other.points, func(p, q column.Point) bool { return p.Stream == q.Stream && p.Seq == q.Seq })
	}
	if len(s.starts) < mostStarts && most(t, &other.points[0], &s.starts[0].points[0]) > 0 && !slices.ContainsFunc(s.starts, same) {
		s.starts = append(s.starts, other)
	}
}

// mayPrecede reports whether it may have come some time before each of some events.
func (s *start) mayPrecede(t *Turn, ends []column.Point, by int64) bool {
	for i := range ends {
		for j := range s.points {
			if most(t, &s.points[j], &ends[i]) < by {
				return false
			}
		}
	}
	return true
}

// chain is witnesses of which each surely began before the one before it had ended.
// So the condition held from the first one's start to the last one's end.
type chain struct {
	from  int64
	start start
	// slack is the greatest of the witnesses'.
	slack int64
	// waypoint, if set, came at least banked after the start, and was noted at a label. It carries a proof over
	// a change of the clocks' references.
	waypoint *column.Point
	banked   int64
	basis    clock.Basis
	noted    int64
}

// outdoes reports whether it proves at least as much time as another, up to an event. One that is dated later may prove more,
// on narrower clocks or on ones that bounds relate to the event's. An old chain stays, since one event may be out of its reach by chance.
func (c *chain) outdoes(t *Turn, o *chain, p *column.Point) bool {
	length, basis := c.until(t, p)
	other, otherBasis := o.until(t, p)
	switch {
	case c.waypoint != nil, o.waypoint != nil, basis == clock.None && otherBasis == clock.None:
		return c.from <= o.from
	case basis == clock.None || otherBasis == clock.None:
		return basis != clock.None
	}
	return length >= other
}

// until returns the time that has surely passed from its start to an event, and on what that rests.
func (c *chain) until(t *Turn, p *column.Point) (int64, clock.Basis) {
	length, basis := c.start.until(t, p)
	if basis != clock.None || c.waypoint == nil {
		return length, basis
	}
	length, basis = least(t, c.waypoint, p)
	if basis == clock.None && p.Stream == c.waypoint.Stream && p.Seq >= c.waypoint.Seq {
		return c.banked, c.basis
	}
	return c.banked + length, min(basis, c.basis)
}

// measure takes a tip's stretch as far as the tip lasts, or up to a label.
func (k *tip[W]) measure(t *Turn, c Court[W], reached int64) {
	s, end := k.stretch, min(k.end, reached)
	s.end, s.reach = max(s.end, end), max(s.reach, t.Reach)
	if k.fresh {
		s.freshTo = max(s.freshTo, end)
	}
	if end-k.chain.from > s.sure.Width() {
		s.sure = event.Range{Lo: k.chain.from, Hi: end}
	}
	if s.proven {
		return
	}
	if end-s.from >= t.Terms.Length {
		s.lengthen(t.due)
	}
	if k.chain.slack == Unprovable && t.Terms.Length > 0 {
		s.due = t.Now
	}
	if !k.tried && k.mayProve(t, end) {
		k.prove(t, c, end)
		k.tried = !k.grows && k.end < reached
	}
	if !s.proven && end-k.chain.noted >= int64(time.Second) {
		k.noteWaypoint(t, c, end)
		k.tried = false
	}
}

// mayProve reports whether its stretch lacks a proof that a tip may give by a label.
// Witnesses that have waited for a relay give none, since the doubts between them are not kept.
// A late verdict may be dated near its stretch's end, and its proof must reach past that.
func (k *tip[W]) mayProve(t *Turn, end int64) bool {
	s := k.stretch
	return !s.proven && !t.retries && end-k.chain.from >= t.Terms.Length+2*k.chain.slack && (s.dated == s.from || end-t.Reach > s.dated)
}

// mayHaveLasted reports whether some timing makes the stretch long enough by the end of a tip.
func (k *tip[W]) mayHaveLasted(t *Turn, c Court[W], reached int64) bool {
	s, need := k.stretch, t.Terms.Length-t.Terms.Drift
	byLabels := k.end-s.from+s.reach >= need
	switch {
	case t.Terms.Form == Count && byLabels:
		// A witness that is not known here may have begun or ended it.
		last := c.(Counter[W]).Clocks(k.end)
		lacks := need - (k.end - s.from)
		byReadings, doubtful := clock.Leeway(s.clocks, &last, t.Judge.Epsilon)
		byBounds := lacks <= clock.Reach(s.clocks, &last, t.Judge.Epsilon, t.Judge.Refute)
		if byBounds && lacks > byReadings && doubtful && s.excuse == layers {
			// It is a near miss.
			s.excuse = doubted
		}
		return byBounds && lacks <= byReadings
	case t.Terms.Form == All && byLabels && k.chain.slack > 0:
		return !k.confined(t, c, reached, need)
	case t.Terms.Form == Count, len(s.starts) == mostStarts:
		return byLabels
	case t.Terms.Form == All && !byLabels, t.Terms.Form == Pair && k.renamed:
		// At a change of members, the stretch may begin or end elsewhere than its witnesses' intervals do.
		return byLabels
	}
	o := t.Out
	o.parts, o.points = c.Parts(&k.witness, o.parts[:0]), o.points[:0]
	for _, part := range o.parts {
		// Whether a later end is saved yet depends on the batches.
		end, closed := t.Judge.Reader.End(part.Track, part.Last)
		if closed && end <= min(reached, k.end+t.Judge.Epsilon) {
			t.Judge.Reader.Interval(part.Track, part.Last, &o.interval)
			o.points = append(o.points, o.interval.Close)
		}
	}
	return slices.ContainsFunc(s.starts, func(first start) bool { return first.mayPrecede(t, o.points, need) })
}

// prove seeks, for each member of a tip, an event that surely came long enough after its chain began.
func (k *tip[W]) prove(t *Turn, c Court[W], end int64) {
	s, o, weakest := k.stretch, t.Out, clock.ByBounds
	o.parts = c.Parts(&k.witness, o.parts[:0])
	for _, part := range o.parts {
		t.Judge.Reader.Interval(part.Track, part.Last, &o.interval)
		if o.interval.Close.Clock.Traits&(clock.Measured|clock.Credible|clock.History) == 0 {
			// A clock that nothing measures will prove no length, so the verdict need not wait.
			if t.Terms.Length > 0 {
				s.due = t.Now
			}
			return
		}
		basis := k.chain.lasted(t, &o.interval, end)
		if basis == clock.None {
			return
		}
		weakest = min(weakest, basis)
	}
	s.proven, s.basis = true, weakest
}

// lasted returns the basis on which one of an interval's events came long enough after the start, or None.
// It tries none past the first after a label, since whether those are saved depends on the batches.
func (c *chain) lasted(t *Turn, x *column.Interval, label int64) clock.Basis {
	from := max(c.from+t.Terms.Length, label-clock.MostReach(t.Judge.Epsilon))
	for p := range t.Judge.Reader.Around(x, from, label) {
		length, basis := c.until(t, p)
		if basis != clock.None && length > t.Terms.Length+t.Terms.Drift {
			return basis
		}
	}
	return clock.None
}

// noteWaypoint banks the time that the chain has proven. If its start proves nothing any more, it starts again.
func (k *tip[W]) noteWaypoint(t *Turn, c Court[W], label int64) {
	o := t.Out
	o.parts, o.points = c.Parts(&k.witness, o.parts[:0]), o.points[:0]
	for _, part := range o.parts {
		t.Judge.Reader.Interval(part.Track, part.Last, &o.interval)
		o.points = append(o.points, eventBefore(t, &o.interval, label))
	}
	p := detach(o.points[0])
	length, basis := k.chain.until(t, &p)
	if basis == clock.None {
		k.chain = chain{from: label, start: newStart(t, o.points), noted: label, slack: k.chain.slack}
		return
	}
	k.chain.waypoint, k.chain.banked, k.chain.basis, k.chain.noted = &p, length, basis, label
}
