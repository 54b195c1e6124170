package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/judge/tally"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A fold stands for all the witnesses that it spans, but for a proven one, or a likely one if it is unlikely itself.
// Their intervals share a point, of the HLCs or of the estimates. Totals along those two axes rule out most moments with no search.

// axis has a sweep's parts in another time than that of their labels.
type axis struct {
	// spans is indexed like the parts, and is empty until it is needed.
	spans  []event.Range
	totals tally.Tally
}

// fill adds up the spans. The buckets cover the parts that begin within the sweep.
func (a *axis) fill(h *worker, s *countSweep) {
	from, to := int64(event.MaxTime), int64(0)
	for i, span := range a.spans {
		if p := &s.parts[i]; p.doubt == noDoubt && p.from >= s.from && span.Lo != math.MinInt64 {
			from, to = min(from, span.Lo), max(to, span.Lo)
		}
	}
	// The outermost buckets hold all that lies beyond them, and so must be clear of those.
	margin := 1 + max(to-from, 0)/64
	a.totals.Reset(from-margin, max(from, to)+margin)
	for i, span := range a.spans {
		if s.parts[i].doubt == noDoubt {
			a.totals.Add(i, span.Lo, max(span.Lo, span.Hi), s.parts[i].most)
		}
	}
	a.totals.Close()
	h.work += len(a.spans)
}

func (a *axis) most(p *part) float64 {
	return a.totals.Most(a.spans[p.number].Lo, a.spans[p.number].Hi)
}

func (s *countSweep) placeByEstimates(h *worker) {
	var ref uint64
	place := func(e track.At, unknown int64) int64 {
		if !e.OK() {
			return unknown
		}
		at, known := e.Estimate()
		if known && ref == 0 {
			ref = at.Ref
		}
		if !known || !at.Measured() || at.Ref != ref {
			return unknown
		}
		return at.OnRef
	}
	for i := range s.parts {
		var span event.Range
		if p := &s.parts[i]; p.doubt == noDoubt {
			span = event.Range{Lo: place(s.startOf(p), math.MinInt64), Hi: place(p.closer, forever)}
		}
		s.byEstimates.spans = append(s.byEstimates.spans, span)
	}
	s.byEstimates.fill(h, s)
}

func (s *countSweep) placeByHLCs(h *worker) {
	var reach track.HLCReach
	for i := range s.parts {
		span := event.Range{Hi: forever}
		if p := &s.parts[i]; p.doubt == noDoubt {
			span.Lo = reach.Add(s.startOf(p))
		}
		s.byHLCs.spans = append(s.byHLCs.spans, span)
	}
	for i := range s.parts {
		p, span := &s.parts[i], &s.byHLCs.spans[i]
		if !p.closer.OK() {
			continue
		}
		// An earlier event may have tighter bounds than the last.
		span.Hi = reach.Of(p.closer)
		for e := p.event; e.Pos() < p.closer.Pos(); e = e.Next() {
			span.Hi = max(span.Hi, reach.Of(e))
		}
	}
	s.byHLCs.fill(h, s)
}

// outweighs reports whether a witness that a fold does not stand for may begin at the moment.
func (s *countSweep) outweighs(h *worker, fold *verdict.Verdict, near []*part) bool {
	for _, p := range near {
		if p.from == s.wide.moment && p.doubt == noDoubt &&
			(fold.Likelihood() == verdict.Unlikely && s.mayBeLikely(h, p, near) || s.mayBeProven(h, p, near)) {
			return true
		}
	}
	return false
}

func (s *countSweep) mayBeLikely(h *worker, opener *part, near []*part) bool {
	if len(s.byEstimates.spans) == 0 {
		s.placeByEstimates(h)
	}
	start := s.startOf(opener)
	return s.suffices(s.byEstimates.most(opener)) &&
		s.reaches(h, near, func(p *part) bool { return p == opener || !p.closer.OK() || !unlikelyToFollow(p.closer, start) })
}

func (s *countSweep) mayBeProven(h *worker, opener *part, near []*part) bool {
	if start := s.startOf(opener); !start.Clock().Bounded() {
		after := start.Point().Time + s.wide.rule.epsilon
		return s.reaches(h, near, func(p *part) bool {
			return p == opener || p.end > after || !p.closer.OK() || p.closer.Peak(s.startOf(p).Pos()) > after || track.MayPrecede(start, p.closer)
		})
	}
	if len(s.byHLCs.spans) == 0 {
		s.placeByHLCs(h)
	}
	return s.suffices(s.byHLCs.most(opener)) && s.meetOn(h, &s.byHLCs, opener, near)
}

// meetOn reports whether enough of some parts share a point of an axis with the opener.
func (s *countSweep) meetOn(h *worker, a *axis, opener *part, near []*part) bool {
	own, beside := a.spans[opener.number], make([]*part, 0, 2*crowd)
	for _, p := range near {
		if span := a.spans[p.number]; p.doubt == noDoubt && span.Lo <= own.Hi && own.Lo <= span.Hi {
			beside = append(beside, p)
		}
	}
	for _, last := range beside {
		at := a.spans[last.number].Lo
		if (last == opener || at > own.Lo) && s.reaches(h, beside, func(p *part) bool { return a.spans[p.number].Lo <= at && at <= a.spans[p.number].Hi }) {
			return true
		}
	}
	return false
}

// reaches reports whether the intervals that count, among some parts, weigh enough.
func (s *countSweep) reaches(h *worker, parts []*part, counts func(*part) bool) bool {
	h.work += 1 + len(parts)/scannedPerWork
	lacking := s.wide.rule.count.Need()
	for i := 0; i < len(parts) && lacking > 0; i++ {
		if p := parts[i]; p.doubt == noDoubt && counts(p) {
			lacking -= s.weightOf(p)
		}
	}
	return lacking <= 0
}

func (s *countSweep) weightOf(p *part) int64 {
	if p.weight == 0 {
		p.weight = s.wide.rule.weigh(p.event)
	}
	return p.weight
}
