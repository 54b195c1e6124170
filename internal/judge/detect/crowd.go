package detect

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// crowd is the number of intervals beyond which testing each end against each
// start would hold up the node.
const crowd = 64

// starts sums up the starts of many intervals.
type starts struct {
	// time and hlc are the greatest among them.
	time int64
	hlc  event.HLC
	// all stands for them in a proof by the declaration.
	all skew.Start
	// latest is the latest that any can have happened on ref, if all have bounds
	// on it.
	latest             int64
	ref                uint64
	bounded, unbounded bool
	// bare says that none has any bounds, not even such as can only refute.
	// stamped says that each has an HLC.
	bare, stamped bool
}

func sumStarts(cites []cite) starts {
	first, _ := cites[0].start.Clock().Primary()
	s := starts{time: math.MinInt64, all: track.StartAt(cites[0].start), latest: math.MinInt64, ref: first.Ref, bounded: true, unbounded: true, bare: true, stamped: true}
	for i := range cites {
		p := cites[i].start.Point()
		bound, ok := provingBound(cites[i].start)
		cites[i].latest = p.Time - bound.Lo
		s.time, s.latest = max(s.time, p.Time), max(s.latest, cites[i].latest)
		s.all = s.all.Join(track.StartAt(cites[i].start))
		s.bounded, s.unbounded = s.bounded && ok && bound.Ref == s.ref, s.unbounded && !ok
		s.bare, s.stamped = s.bare && !cites[i].start.Clock().Bounded(), s.stamped && !p.HLC.IsZero()
		if s.hlc.Less(p.HLC) {
			s.hlc = p.HLC
		}
	}
	return s
}

// provingBound returns an event's primary bound, and whether a proof may rest on it.
func provingBound(e track.At) (event.Bound, bool) {
	bound, ok := e.Clock().Primary()
	return bound, ok && (e.Clock().Measured() || !e.Track().Unvetted())
}

// earliestEnd returns a time on the starts' reference. Against any start that is
// certainly before it, the interval's end passes every test.
func (s *starts) earliestEnd(c *cite, epsilon int64) int64 {
	if bound, ok := provingBound(c.end); s.bounded && ok && bound.Ref == s.ref && s.time-c.peak <= epsilon {
		return c.end.Point().Time - bound.Hi
	}
	return math.MinInt64
}

// passedBy says how an interval's end is known to follow all the starts, in a way
// that leaves nothing to test.
func (s *starts) passedBy(c *cite, epsilon int64) proof {
	switch {
	case s.earliestEnd(c, epsilon) > s.latest:
		return byBounds
	case s.unbounded && s.all.Precedes(c.peak, c.end.Clock(), epsilon) && s.unheardOf(c):
		return byDeclaration
	}
	return unproven
}

// unheardOf reports whether HLCs show that no message leads from an interval's end to any start.
func (s *starts) unheardOf(c *cite) bool {
	hlc := c.end.Point().HLC
	return hlc.IsZero() || !hlc.Less(s.hlc)
}

// allow reports whether, for want of bounds, nothing can show that an interval ended before any of the starts.
func (s *starts) allow(c *cite, epsilon int64) bool {
	return s.bare && !c.end.Clock().Bounded() && s.time-c.peak <= epsilon && s.unheardOf(c) && (s.stamped || c.end.Point().HLC.IsZero())
}

// thinCrowd marks the ends that follow every start, so that judge need not test
// them. It returns an open interval that may yet be so marked in time, or -1.
func (h *worker) thinCrowd(cites []cite, r *rule) (growing int) {
	s := sumStarts(cites)
	growing = -1
	patient := h.mayGrow(cites)
	for i := range cites {
		c := &cites[i]
		c.followsAll, c.allowed = s.passedBy(c, r.epsilon), s.allow(c, r.epsilon)
		if patient && c.followsAll == unproven && !c.closed && c.end.Point().Time-s.all.Latest(c.end.Clock()) <= r.reach() {
			growing = i
		}
	}
	if growing < 0 {
		h.rankStarts(cites, &s, r.epsilon)
	}
	return growing
}

// inOrder lists the intervals of a group that is no crowd.
var inOrder = func() (indexes [crowd]int) {
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}()

// needsOnlyProof reports whether the end of number i can rule out no start.
func needsOnlyProof(cites []cite, i int) bool { return len(cites) > crowd && cites[i].allowed }

// rivals returns the intervals whose starts the end of number i must be tested against.
func (h *worker) rivals(cites []cite, i int) []int {
	if len(cites) <= crowd {
		return inOrder[:len(cites)]
	}
	return h.lateStarts[:cites[i].rivals]
}

// rankStarts lists a crowd's intervals, the latest to start first, and counts for each
// untested end those that bounds do not put before it.
func (h *worker) rankStarts(cites []cite, s *starts, epsilon int64) {
	earliest := int64(math.MaxInt64)
	for i := range untested(cites) {
		earliest = min(earliest, s.earliestEnd(&cites[i], epsilon))
	}
	h.lateStarts = h.lateStarts[:0]
	for i := range cites {
		if cites[i].latest >= earliest {
			h.lateStarts = append(h.lateStarts, i)
		}
	}
	slices.SortFunc(h.lateStarts, func(a, b int) int { return cmp.Or(cmp.Compare(cites[b].latest, cites[a].latest), a-b) })
	for i := range untested(cites) {
		end := s.earliestEnd(&cites[i], epsilon)
		cites[i].rivals = sort.Search(len(h.lateStarts), func(k int) bool { return cites[h.lateStarts[k]].latest < end })
	}
}
