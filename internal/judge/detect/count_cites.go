package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/antichain"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A count's intervals go through the same tests as any others. One interval is a candidate at many
// moments and in many choices, so a sweep remembers the outcomes, and makes only the tests that a choice needs.

// prepare lists the items, unless it has.
func (k *choice) prepare() {
	if k.items != nil {
		return
	}
	h := k.worker
	slices.SortFunc(k.near, func(a, b *part) int {
		if (a.doubt == noDoubt) != (b.doubt == noDoubt) {
			return int(a.doubt - b.doubt)
		}
		return byStart(a, b)
	})
	known := k.near
	if doubts := slices.IndexFunc(known, func(p *part) bool { return p.doubt != noDoubt }); doubts >= 0 {
		known = known[:doubts]
	}
	k.items, h.cites = make([]antichain.Item, len(known)), h.cites[:0]
	for i, p := range known {
		// Each is extended against the latest start but its own.
		other := known[len(known)-1]
		if p == other {
			other = known[max(i-1, 0)]
		}
		k.extend(p, other)
		k.items[i], h.cites = antichain.Item{ID: i, Owner: int(p.member), Weight: h.sweep.weightOf(p), End: p.end}, append(h.cites, *p.cited)
	}
	h.work += len(known)
	if len(known) > 0 {
		k.thin(h.cites)
	}
}

// extend finds an interval's end, unless that is known.
func (k *choice) extend(p, other *part) {
	w, s := k.wide, &k.worker.sweep
	if p.cited == nil {
		p.cited = &cite{from: p.event, start: s.startOf(p), amongLive: s.live, passed: w.members[p.member].passed}
	} else if !p.cited.cut {
		return
	}
	c := p.cited
	for e := c.from.Next(); e.OK() && e.Label() <= w.moment && e.Label() < p.end; e = e.Next() {
		c.from = e
	}
	// The group's clocks agree at the moment, though a pair's own range might not say so.
	if p.end > c.from.Label() {
		c.good = c.from.Pos() + 1
	}
	c.extend(k.worker, w.rule.epsilon, s.startOf(other), other.event)
}

// thin marks the items whose ends follow all starts, and those whose starts precede all ends. In a large group, few others are left to test.
func (k *choice) thin(cites []cite) {
	passes := func(all *starts, c *cite) bool {
		how := all.passedBy(c, k.wide.rule.epsilon)
		k.declared = k.declared || how == byDeclaration
		return how != unproven
	}
	sum := func(cites []cite) *starts {
		all := sumStarts(cites)
		all.all.Live = all.all.Live || k.worker.sweep.live
		return &all
	}
	all, early := sum(cites), len(cites)
	for i := range cites {
		if k.items[i].Lasts = passes(all, &cites[i]); !k.items[i].Lasts {
			end := cites[i].end
			before := end.Label() - (k.worker.sweep.reachOf(end) - end.Label())
			early, _ = slices.BinarySearchFunc(k.near[:early], before, func(p *part, label int64) int { return cmp.Compare(p.from, label) })
		}
	}
	if early == 0 {
		return
	}
	all = sum(cites[:early])
	for i := range cites {
		if !k.items[i].Lasts && !passes(all, &cites[i]) {
			return
		}
	}
	for i := range early {
		k.items[i].Early = true
	}
}

// markUnparted returns the items with a mark on each whose end nothing can put before any of their starts.
// Otherwise a witness of many brief states would test each two of them, in one turn.
func (k *choice) markUnparted(items []antichain.Item) []antichain.Item {
	if len(items) <= crowd {
		return items
	}
	// These are the latest of the starts: by reading, on each reference, and by HLC. One with no HLC may follow any.
	reading, onRef, hlc := int64(math.MinInt64), map[uint64]int64{}, event.HLC{}
	for _, item := range items {
		start := k.near[item.ID].cited.start
		at := start.Point()
		for _, b := range boundsOf(start) {
			onRef[b.Ref] = max(onRef[b.Ref], at.Time-b.Hi)
		}
		if own := cmp.Or(at.HLC, event.HLC{L: forever}); hlc.Less(own) {
			hlc = own
		}
		reading = max(reading, at.Time)
	}
	items = slices.Clone(items)
	for i, item := range items {
		c := k.near[item.ID].cited
		at := c.end.Point()
		before := func(b event.Bound) bool { return at.Time-b.Lo < onRef[b.Ref] }
		items[i].Unparted = c.closed && !c.cut && reading-c.peak <= k.wide.rule.epsilon && (at.HLC.IsZero() || !at.HLC.Less(hlc)) &&
			!slices.ContainsFunc(boundsOf(c.end), before)
	}
	return items
}

// boundsOf lists all those by which an event may be ordered.
func boundsOf(e track.At) []event.Bound {
	all := slices.Clip(e.Clock().Firm())
	if offset, reported := e.Clock().Reported(); reported {
		all = append(all, event.Bound{Ref: skew.TrueTime, Range: offset})
	}
	return all
}

// test is a part of what judge does. An outcome of proven says that it found nothing wrong.
type test uint8

const (
	// testOrder looks for what parts two intervals, and testProof for what shows their overlap.
	testOrder test = iota
	testProof
	// testHope says, with no walk, whether testProof may succeed.
	testHope
	// testEstimates says whether those part two intervals, and testLikely whether they or testOrder do.
	testEstimates
	testLikely
)

// question is a test of one interval's end against another's start.
type question struct {
	test       test
	end, start *part
}

func (k *choice) ask(q question) outcome {
	h, r, s := k.worker, k.wide.rule, &k.worker.sweep
	end := q.end.cited
	h.work++
	switch {
	case q.test < testEstimates:
	case !end.cut && end.closed && unlikelyToFollow(end.end, q.start.cited.start):
		return apart
	case q.test == testEstimates:
		return proven
	default:
		q.test = testOrder
	}
	o, how := r.byClocks(end, q.start.cited.start)
	switch {
	case o == apart && !end.cut || o == proven && how == byBounds:
		return o
	case q.test != testOrder && !end.cut && r.beyondProof(end, q.start.cited.start):
		return possible
	case q.test == testHope:
		return proven
	case q.test == testOrder && !end.cut && !track.MayPrecede(end.end, q.start.cited.start):
		return o
	}
	if known, ok := s.tested[q]; ok {
		return known
	}
	two := [2]cite{*end, *q.start.cited}
	two[1].followsAll, two[1].cut = byBounds, false
	f := finding{outcome: o}
	if q.test == testProof || end.cut {
		f = h.judgeAll(r, two[:], func(int) track.At { return two[1].from })
	} else if o != open {
		s.testCausality(h, two[:], &f)
	}
	if q.test == testOrder && f.outcome <= possible {
		f.outcome = proven
	}
	if s.tested == nil {
		s.tested = map[question]outcome{}
	}
	s.tested[q] = f.outcome
	return f.outcome
}

// testCausality tests the first interval's end against the second's start. Once walks have cost
// a good part of what a sweep did, one pass over its messages is cheaper, and is used for the next second too.
func (s *countSweep) testCausality(h *worker, two []cite, f *finding) {
	w, end := s.wide, &two[0]
	dear := len(w.members) > crowd && s.walked > s.work/8
	if dear {
		w.count.busyTo = s.to + longestSpan
	}
	if dear || s.aimedTo <= w.moment && w.moment < w.count.busyTo {
		s.aimPasts(end.end)
	}
	if s.pasts.Steps = 0; w.moment < s.aimedTo && end.closed {
		before, known := s.pasts.HappenedBefore(end.end, two[1].start)
		if h.work += s.pasts.Steps; known && before {
			f.outcome = apart
		}
		if known {
			return
		}
	}
	work := h.work
	h.testCausality(w.rule, two, f)
	s.walked += h.work - work
}

// aimPasts makes targets of an end, and of the next to be asked about.
func (s *countSweep) aimPasts(end track.At) {
	targets := []track.At{end}
	s.walked, s.aimedTo = -s.work, s.to
	for _, p := range slices.Concat(s.near, s.inOrder[s.begun:]) {
		if len(targets) == track.MostTargets {
			// To aim again sooner would cost more than the walks that it saves.
			s.aimedTo = max(p.from, s.wide.moment+s.wide.rule.reach())
			break
		}
		if p.closer.OK() {
			targets = append(targets, p.closer)
		}
	}
	s.pasts.Reset(targets)
}

// judge makes a witness of some items. consistent says that each two have passed testOrder, and hopeless that some two fail testHope.
func (k *choice) judge(items []antichain.Item, consistent, hopeless bool) *witness {
	slices.SortFunc(items, func(a, b antichain.Item) int { return a.Owner - b.Owner })
	found := &witness{cites: make([]cite, len(items)), inForce: true}
	var contested []cite
	for i, item := range items {
		found.cites[i], found.inForce = *k.near[item.ID].cited, found.inForce && item.End > k.wide.moment
		hopeless = hopeless && (item.Lasts || found.cites[i].closed && !found.cites[i].cut)
		if len(items) <= crowd || !item.Lasts || !item.Early {
			found.cites[i].precedesNone = consistent
			contested = append(contested, found.cites[i])
		}
	}
	if consistent && hopeless {
		found.finding = finding{outcome: possible, estimate: estimateOverlap(found.cites)}
		return found
	}
	if len(contested) > 0 {
		found.finding = k.worker.judgeAll(k.wide.rule, contested, func(i int) track.At { return contested[(i+1)%len(contested)].from })
	}
	if found.outcome == apart {
		// Each two have passed, so a clock that parts from another's has cut one short.
		found.outcome = nearMiss
	}
	if len(contested) == len(items) {
		found.cites = contested
	} else if found.outcome <= possible {
		found.estimate, found.declared = estimateOverlap(found.cites), found.declared || k.declared
	}
	return found
}
