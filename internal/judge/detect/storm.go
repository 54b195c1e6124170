package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/storm"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// stormy reports whether the rule has so many violations that this one may fold.
func (r *rule) stormy(o storm.Violation) bool { return r.fold && r.meter.Exceeded(o) }

// weather remembers whether a rule is in a storm in one tick, until the wave ends.
type weather struct {
	rule   *rule
	tick   int64
	stormy bool
}

// stormAt reports whether unlikely violations at a label may fold.
func (h *worker) stormAt(r *rule, label int64) bool {
	if w := &h.weather; w.rule != r || w.tick != label/storm.Tick {
		*w = weather{r, label / storm.Tick, r.stormy(storm.Violation{From: label, Unlikely: true})}
	}
	return h.weather.stormy
}

// storms notes a violation of so many intervals, and reports whether it begins a fold.
func (t *timeline) storms(o storm.Violation, intervals int) bool {
	if intervals <= crowd {
		return t.gauge.Busy(o, t.rule.predicates) && t.rule.stormy(o)
	}
	return t.gauge.Crowded(o.From, longestFold, t.rule.fold)
}

// counting reports whether this turn has yet to find its share of the tick's quota in the open fold.
func (t *timeline) counting(h *worker) bool {
	wanted := t.rule.meter.Wanted(t.at, t.fold.Likelihood() == verdict.Unlikely)
	return int64(len(h.turn.folded)*t.rule.account.Turns()) < wanted
}

// saturated reports whether more violations could add nothing to the open fold.
func (t *timeline) saturated(h *worker) bool { return t.fold != nil && t.fold.Proven && !t.counting(h) }

// ignoresUnlikely reports whether unlikely violations could add nothing to the open fold.
func (t *timeline) ignoresUnlikely(h *worker) bool {
	return t.fold != nil && (t.fold.Likelihood() != verdict.Unlikely || !t.counting(h))
}

// noteFolded counts a violation that is not published by itself.
func (h *worker) noteFolded(o storm.Violation) {
	h.folded = append(h.folded, o)
	h.turn.folded = h.folded[len(h.folded)-len(h.turn.folded)-1:]
}

// absorbs reports whether the open fold already stands for whatever the interval that opens
// at x makes with an earlier one of the other side, which is in force after y.
func (p *pair) absorbs(h *worker, x, y track.At) bool {
	if p.fold == nil || p.task != opening || x.Label() >= p.fold.To || y.Pos()+1 == p.next[1-p.last] {
		return false
	}
	end := y.Next()
	return p.saturated(h) || p.ignoresUnlikely(h) && end.Has(track.Opens) && !end.Odd() && track.UnlikelyToMeet(end, x)
}

// A few unlikely violations are real, and those are nearly all near misses. They must not wait
// a second to be published, so a fold ends within nearMissWait of one.
const nearMissWait = int64(20 * time.Millisecond)

// hasten brings the end of the open fold forward, if its newest violation is a near miss.
func (t *timeline) hasten(c *condition, from int64, cited evidence) {
	if t.fold.Likelihood() == verdict.Unlikely && -c.overlap <= cited.error() {
		t.fold.To = min(t.fold.To, max(from, t.at)+nearMissWait)
	}
}
