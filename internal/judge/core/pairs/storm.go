package pairs

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/join"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// In a storm, a fold that cites a proof stands for all that lies between its first violation and its last. So only the last is tried.

// absorbs returns the label before which an edge's fold takes in every violation, unless the search finds a doubt.
func (r *rule) absorbs(w *worker, e *edge) int64 {
	l := e.line
	if l == nil || !l.waits || l.seen < r.Storm.Lo || l.seen >= r.Storm.Hi || len(e.terms.periods) > 1 || e.terms.last().Hi < column.Dusk ||
		len(r.absencesFrom(e.owner, l.seen))+len(r.absencesFrom(e.partner, l.seen)) > 0 {
		return column.Dawn
	}
	// The last candidates of a window mostly wait for the next.
	if l.wait.Over(r.Env.Now(), &r.Terms) {
		r.run(w, e, nil)
	}
	return l.Absorbs(&r.Terms)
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

// thin drops the hits up to such a violation. None of them outlasts it.
func (r *rule) thin(w *worker, e *edge, link *rules.Link) {
	last, found := r.lastViolation(w, e, link)
	if !found {
		return
	}
	// The storm's rate must count those that are dropped. One of them is tried for all, which is right on average.
	sample := w.hits[len(w.hits)/2]
	before := len(w.hits)
	w.hits = slices.DeleteFunc(w.hits, func(h join.Hit) bool { return h.From <= last.From && h != last })
	if dropped := before - len(w.hits); dropped > 0 && r.violates(w, e, link, sample) {
		counted := timeline.Found{From: sample.From, Unlikely: !w.isOverlap(sample)}
		for range dropped {
			w.Turn.Out.Found = append(w.Turn.Out.Found, counted)
		}
	}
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
