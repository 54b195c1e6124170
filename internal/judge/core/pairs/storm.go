package pairs

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// In a storm, a fold that cites a proof stands for all that lies between its first violation and its last. So only the last is tried.
// And since nothing is published before the fold ends, a graph's edge rests until then, and is searched once.

// firstSlice is how much of a storm is searched for a fold's proof. Each slice that has none is followed by one twice as long.
const firstSlice = int64(500 * time.Microsecond)

// inStorm reports whether an edge's next violations may fold, and it has no end in sight.
func (r *rule) inStorm(e *edge) bool {
	l := e.line
	return len(r.Storm) > 0 && l != nil && r.Storm.Has(l.seen) && !l.Yielded() && !r.Stretches && r.unbroken(e, l.seen) &&
		l.tail == nil && !r.hasTail(e.owner, e.partner)
}

// mostRest is how much of a storm an edge leaves unsearched while a candidate waits. What it finds then may have to wait too.
const mostRest = int64(2 * time.Second)

// mayRest reports whether an edge's window lies within its open fold. Only a new window lets it rest, so a silence is searched at the first wake.
// It also rests behind a candidate that waits. No fold could take in what it found meanwhile, so all that would be kept and tried.
func (r *rule) mayRest(e *edge) bool {
	if !r.inStorm(e) || e.line.wait.Over(r.Env.Now(), &r.Terms) {
		return false
	}
	from, to := r.window(e.owner, e.partner)
	return to < r.limit(e) && (from < to && to < e.line.foldEnds || e.line.Blocked() && e.line.seen < to && to < e.line.seen+mostRest)
}

// ride judges the window of an edge that is in a storm, a fold at a time.
func (r *rule) ride(w *worker, e *edge) {
	l := e.line
	for slice := firstSlice; ; {
		r.decideWaiting(w, e)
		if r.mayRest(e) {
			l.owes, l.rests, l.busy, l.waits = true, true, true, true
			return
		}
		absorbs := r.absorbs(w, e)
		upTo := absorbs
		if absorbs > l.seen {
			slice = firstSlice
		} else {
			upTo, slice = l.seen+slice, 2*slice
		}
		r.find(w, e, absorbs, upTo)
		// Where the storm is not yet known to go on, the rest waits for the next step's forecast.
		if r.publish(w, e); !l.owes || l.seen < upTo || !r.inStorm(e) {
			return
		}
	}
}

// absorbs returns the label before which an edge's fold takes in every violation, unless the search finds a doubt.
func (r *rule) absorbs(w *worker, e *edge) int64 {
	l := e.line
	if !r.inStorm(e) || !l.waits {
		return column.Dawn
	}
	r.decideWaiting(w, e)
	return l.Absorbs(&r.Terms)
}

// decideWaiting tries the last candidates of the window before, which mostly wait for this one.
func (r *rule) decideWaiting(w *worker, e *edge) {
	if e.line.waits && e.line.wait.Over(r.Env.Now(), &r.Terms) {
		r.run(w, e, nil)
	}
}

// lastViolation returns an overlap that is one, if that is among the last few before w.absorbs.
func (r *rule) lastViolation(w *worker, e *edge, link *rules.Link) (last join.Hit, found bool) {
	const tries = 4
	before := w.absorbs
	for range tries {
		last = join.Hit{From: column.Dawn}
		for _, h := range w.hits {
			if h.From > last.From && h.From < before && w.isOverlap(h) {
				last = h
			}
		}
		if last.From == column.Dawn || r.violates(w, e, link, last) {
			return last, last.From > column.Dawn
		}
		before = last.From
	}
	return last, false
}

// leap takes the fold to such a violation and returns its label, or else the span's start.
// No hit before it outlasts it, so the search may begin there.
func (r *rule) leap(w *worker, e *edge, link *rules.Link, span join.Window) (to int64) {
	// With wide bounds, overlaps are a small part of the hits.
	r.join(w, e, join.Window{From: span.From, To: min(span.To, w.absorbs), Reach: 1})
	last, found := r.lastViolation(w, e, link)
	if !found {
		return span.From
	}
	// The storm's rate must count those that are passed over. One is tried for each so many, which is right on average.
	// With one for them all, a single busy pair would seem to pass the rate or not by chance.
	const sampled = 1024
	w.hits = slices.DeleteFunc(w.hits, func(h join.Hit) bool { return h.From >= last.From })
	for some := range slices.Chunk(w.hits, sampled) {
		if h := some[len(some)/2]; r.violates(w, e, link, h) {
			w.Turn.Out.Found = append(w.Turn.Out.Found, timeline.Found{From: h.From, Count: int32(len(some)), Unlikely: !w.isOverlap(h)})
		}
	}
	e.line.Absorb(last.From)
	return last.From
}

// isOverlap reports whether a hit's spells overlap by their labels, and are both known to have ended.
func (w *worker) isOverlap(h join.Hit) bool {
	a, b := int(h.A)+1, int(h.B)+1
	return a < len(w.a.Classes) && b < len(w.b.Classes) && min(w.a.Starts[a], w.b.Starts[b]) > h.From
}

// violates reports whether a hit is a violation that waits for nothing.
func (r *rule) violates(w *worker, e *edge, link *rules.Link, h join.Hit) bool {
	n := len(w.findings)
	r.evaluate(w, link, h)
	found := w.findings[n:]
	w.findings = w.findings[:n]
	if len(found) == 0 || found[0].Reason != verdict.None {
		return false
	}
	result, _ := r.courtOf(w, e).Try(&found[0], true)
	return result.Kind >= trial.Possible && result.Need.Met()
}
