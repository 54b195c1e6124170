package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// entry is something that waits behind a stretch whose length is not known. It is a stretch's start, an end, or a layer on some time.
type entry[W any] struct {
	from, to int64
	layer    layer
	message  string
	ends     bool
	next     *verdict.Predicate
	// Once the members have changed, a stretch of any length has a proof for each set of them. So this has its own, if it is fixed.
	fixed, proven bool

	stretch *stretch
	// verdict cites the stretch's first witness. While each one lacks a relay they are all undecided, in that entry and in others with no verdict.
	verdict   *verdict.Verdict
	undecided []Finding[W]
}

// withinAnother follows RULE/via/ in the name of a short stretch that lies within another.
const withinAnother = "within"

// mostPending bounds the entries. Past it doubts are joined, and the oldest stretch is uncertain if it is not yet long.
const mostPending = 256

// cite gives a stretch a verdict for its newest witness, unless it has as good a one.
func (g *lasting[W]) cite(t *Turn, c Court[W], s *stretch, f *Finding[W], intervals []*column.Interval) {
	e := entry[W]{from: f.From, layer: violated, stretch: s}
	if f.wait.Kind < trial.Possible {
		e.layer = relayed
	}
	switch {
	case f.Known:
		// Known time may have been published as clear, so a late verdict is dated by the first witness that is not, and cites that.
		s.partial = true
		g.citeKnown(t, c, s, f, intervals)
		return
	case s.cites == relayed && e.layer == relayed:
		g.keepUndecided(s, f)
		return
	case s.cites <= e.layer:
		return
	case e.layer == relayed:
		describeDoubt(t, t.Out.add(nil, verdict.Uncertain, f.From, f.From+1), f, intervals)
		e.verdict, s.relay = t.Out.takeBack(), f.relay()
	default:
		describe(t, c, t.Out.add(nil, verdict.Violated, f.From, 0), f, intervals)
		e.verdict = t.Out.takeBack()
	}
	g.dropExtension(s)
	i := g.newest(s)
	if s.cites == relayed && i >= 0 {
		e.from = g.pending[i].from
		g.pending[i] = e
	} else {
		g.pending = append(g.pending, e)
	}
	if s.cites, s.dated = e.layer, min(s.dated, e.from); e.layer == relayed {
		g.keepUndecided(s, f)
	}
}

// newest returns the index of a stretch's last entry with a verdict, or -1.
func (g *lasting[W]) newest(s *stretch) int {
	for i := range slices.Backward(g.pending) {
		if g.pending[i].stretch == s && g.pending[i].verdict != nil {
			return i
		}
	}
	return -1
}

// over reports whether a stretch has neither tips nor entries.
func (g *lasting[W]) over(s *stretch) bool {
	return !s.open && !slices.ContainsFunc(g.pending, func(e entry[W]) bool { return e.stretch == s })
}

// addLayer queues a layer on some time.
func (g *lasting[W]) addLayer(by layer, message string, from, to int64) {
	full := len(g.pending) >= mostPending && by != away
	for i := range slices.Backward(g.pending) {
		e := &g.pending[i]
		if e.stretch == nil && !e.ends && e.layer == by && (full || e.message == message && e.from <= from && from <= e.to) {
			e.to = max(e.to, to)
			return
		}
		if e.ends || !full && i < len(g.pending)-int(layers) {
			break
		}
	}
	g.pending = append(g.pending, entry[W]{from: from, to: to, layer: by, message: message})
}

// outcome returns the layer as which a stretch is published, or layers if it is clear. It reports whether that is known yet.
func (s *stretch) outcome(t *Turn) (layer, bool) {
	// A trace has no deadline.
	overdue := t.Now >= s.due && !t.Terms.Finished && (!t.retries || t.Now >= s.due+answerPatience)
	switch {
	case s.long:
		// One folds only once it is over.
		mayFold := t.scarce(s.from) && s.end-s.from < t.Terms.Length+unlikelySpan
		if mayFold && s.open && (!overdue || t.finds) {
			return violated, false
		}
		// No later verdict says when a late one ends, so it must know that itself.
		return violated, !s.open || overdue || s.proven && !t.Late
	case s.open:
		return layers, false
	}
	return s.excuse, s.excuse != layers || !s.linked
}

// release publishes the entries that are decided. It returns the label up to which spans may follow.
func (l *Line[W]) release(t *Turn, c Court[W]) int64 {
	g := l.lasting
	g.pending = slices.DeleteFunc(g.pending, func(e entry[W]) bool {
		if e.stretch == nil {
			return false
		}
		by, known := e.stretch.outcome(t)
		return known && by == layers
	})
	limit := l.showStretches(t)
	for len(g.pending) > 0 && g.pending[0].from <= limit && l.publish(t, c, &g.pending[0]) {
		g.pending = slices.Delete(g.pending, 0, 1)
		limit = l.showStretches(t)
		g.stretches = slices.DeleteFunc(g.stretches, func(s *stretch) bool { return s.shown != layers && g.over(s) })
	}
	g.stretches = slices.DeleteFunc(g.stretches, g.over)
	if len(g.pending) > 0 {
		return min(limit, g.pending[0].from)
	}
	return limit
}

// showStretches covers the time that published stretches have gained. It returns the first label from which one may go on.
func (l *Line[W]) showStretches(t *Turn) int64 {
	limit := int64(column.Dusk)
	for _, s := range l.lasting.stretches {
		if s.shown == layers {
			continue
		}
		if !s.unshown {
			l.until[s.shown] = max(l.until[s.shown], s.end)
		}
		if s.proven && s.unproven != nil {
			l.confirm(t, s)
		}
		if !s.open {
			l.tellRest(t, s, s.toldTo())
		}
		if s.open {
			limit = min(limit, s.end)
		} else if l.lasting.newest(s) < 0 {
			l.noteHeld(s, s.end)
		}
	}
	return limit
}

// publish reports whether an entry is done with.
func (l *Line[W]) publish(t *Turn, c Court[W], e *entry[W]) bool {
	if e.stretch == nil {
		l.unfold(t)
	}
	for _, s := range l.lasting.stretches {
		if e.ends || e.verdict != nil {
			// The line's verdicts are in order.
			l.tellRest(t, s, min(s.toldTo(), e.from))
		}
	}
	if e.ends {
		for _, s := range l.lasting.stretches {
			l.showCarried(t, s, min(s.end, e.from))
			l.noteHeld(s, min(s.end, e.from))
			if s.shown == layers || t.Late {
				// Reports count its earlier time under the earlier name.
				s.since = e.from
			}
			s.unshown, s.unproven, s.told = true, nil, nil
		}
		l.rename(t, e.from, e.next)
		return true
	}
	s := e.stretch
	if s == nil {
		l.cover(t, e.layer, e.message, e.from, e.to)
		return true
	}
	if e.verdict == nil {
		l.holdUndecided(t, c, e)
		return true
	}
	by, known := s.outcome(t)
	if known = known || e.fixed; !known && (len(l.lasting.pending) <= 2*mostPending || s.open && &l.lasting.pending[l.lasting.newest(s)] == e) {
		return false
	}
	if !e.needless(c) {
		l.publishAs(t, c, e, by)
	}
	return true
}

// publishAs publishes the entry of a stretch whose outcome is a layer.
func (l *Line[W]) publishAs(t *Turn, c Court[W], e *entry[W], by layer) {
	s := e.stretch
	if by == violated && e.layer == violated && !s.open && !s.proven && !t.Late && l.fold == nil && l.until[violated] > s.end {
		// It lies within a stretch that goes on, and a reader takes the newest verdict of a name for the one that stands.
		own, v := l.predicate(t.Predicate), t.Out.add(nil, verdict.Violated, 0, 0)
		*v = *e.verdict
		s.complete(t, v, e.from, s.proven)
		v.Predicate, v.Until = Named(t.Terms.Via(own.Rule, withinAnother), own.Processes, own.Epsilon), s.end
		return
	}
	if by == violated {
		l.showCarried(t, s, e.from)
	}
	message := s.message
	if by != violated || e.layer == relayed || s.open {
		l.unfold(t)
	}
	switch {
	case by == layers:
		by = gap
	case by == violated && e.layer == relayed:
		by, message = relayed, e.verdict.Message
		// Within a stretch that goes on, its verdict would seem to end that.
		if l.until[violated] <= s.end {
			l.advance(t, e.from)
			l.putDoubt(t, e.verdict)
		}
	case by == violated:
		if message = ""; l.fold == nil {
			l.advance(t, e.from)
		}
		l.publishStretch(t, s, e)
	}
	l.cover(t, by, message, e.from, s.end)
	s.shown, s.since, s.unshown, s.deadline = by, e.from, false, 0
	l.holdUndecided(t, c, e)
}

// showCarried doubts the time for which a violation went on under a new name, before any witness of that did.
func (l *Line[W]) showCarried(t *Turn, s *stretch, to int64) {
	if s.unshown && s.shown == violated {
		l.cover(t, doubted, verdict.Crossed, l.cursor, to)
	}
}

func (l *Line[W]) publishStretch(t *Turn, s *stretch, e *entry[W]) {
	v, proven := e.verdict, s.proven
	if e.fixed {
		proven = e.proven
	}
	s.complete(t, v, e.from, proven)
	if t.Late {
		v.Until = cmp.Or(e.to, s.freshTo)
	}
	if s.told, s.toldEnd = nil, 0; t.Late && s.open && e.to == 0 {
		s.told = v
	}
	if since := max(s.from, s.since); t.Late && (s.shown == layers || s.unshown) && since < e.from {
		v.Since = since
	}
	if l.put(t, v); !s.open && (l.fold != nil || t.scarce(e.from)) {
		l.foldNewest(t, &t.Out.Verdicts[len(t.Out.Verdicts)-1])
	}
	if l.fold != nil && l.fold.kept.Folded {
		l.fold.kept.To = max(l.fold.kept.To, s.end)
	}
	l.violate(t, e.from)
	s.unproven = nil
	if !s.proven && !e.fixed && !t.Late && l.fold == nil {
		s.unproven = v
	}
}

// toldTo returns how far the late verdict that is out may be extended.
func (s *stretch) toldTo() int64 { return cmp.Or(s.toldEnd, s.freshTo) }

// tellRest extends a late stretch's verdict by the time that it has gained since, up to a label.
func (l *Line[W]) tellRest(t *Turn, s *stretch, to int64) {
	if s.told == nil || s.told.Until >= to {
		return
	}
	rest := *s.told
	rest.From, rest.Since, rest.Until, rest.Message = s.told.Until, 0, to, verdict.WentOn
	s.told = &rest
	l.put(t, s.told)
}

// complete makes the verdict of a stretch's first witness into that of the stretch.
func (s *stretch) complete(t *Turn, v *verdict.Verdict, from int64, proven bool) {
	timing := v.Timing()
	v.From, v.Proven = from, proven
	if proven && s.basis != clock.ByBounds {
		v.Measured, v.Reported = false, s.basis == clock.ByOffsets
	}
	if v.Estimated && t.Terms.Length > 0 {
		// How much more than that is known by now depends on the batches.
		v.Overlap = min(s.end-s.from, t.Terms.Length)
	}
	if v.Estimated && proven {
		v.Overlap = max(v.Overlap, t.Terms.Length, 1)
	}
	timing.End, timing.Whole = event.Range{Lo: from, Hi: event.MaxTime}, false
	v.SetTiming(&timing)
}

// confirm publishes a proof that has come after its stretch's verdict.
func (l *Line[W]) confirm(t *Turn, s *stretch) {
	first, g, own := s.unproven, l.lasting, l.predicate(t.Predicate)
	s.unproven = nil
	name := own.Rule + verdict.Via + verdict.LateProof
	if first.From < g.confirmed {
		// A later stretch had its proof first, and each name has an order.
		name = verdict.ProofApart(own.Rule, first.From)
	}
	g.confirmed = max(g.confirmed, first.From)
	v := t.Out.add(nil, verdict.Violated, 0, 0)
	*v = *first
	s.complete(t, v, first.From, s.proven)
	v.Predicate = Named(name, own.Processes, own.Epsilon)
}

// noteHeld has the next verdict say for how long a proven stretch surely held.
func (l *Line[W]) noteHeld(s *stretch, end int64) {
	if held := s.heldUpTo(end); held != (event.Range{}) {
		l.held, s.since = held, end
	}
}

// heldUpTo returns that time, unless it is all of the stretch's up to a label.
func (s *stretch) heldUpTo(end int64) event.Range {
	if s.shown != violated || !s.proven || s.since >= end || s.sure.Lo <= s.since+s.reach && s.sure.Hi >= end-s.reach {
		return event.Range{}
	}
	lo := min(max(s.sure.Lo+s.reach, s.since), end)
	return event.Range{Lo: lo, Hi: max(lo, min(s.sure.Hi-s.reach, end))}
}

// due returns when the first of its stretches' waits ends, or a time that never comes.
func (g *lasting[W]) due() time.Duration {
	due := time.Duration(math.MaxInt64)
	if g == nil {
		return due
	}
	for _, e := range g.pending {
		s := e.stretch
		if e.verdict != nil && s.long && s.open {
			due = min(due, s.due)
		}
		if e.verdict != nil && s.deadline > 0 {
			due = min(due, s.deadline)
		}
	}
	return due
}
