package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A member that crashes has a gap from its last event to its return, and so has each of its pairs, whatever
// the partner does. So its pairs stay quiet, and the guest lists the gap, as it does for a doubt with which it leaves.

// mostGaps bounds those that one guest keeps for slower and later partners.
const mostGaps = 32

// noteGap lists the time between two events as a gap, if nothing else about them is odd. It reports whether it has.
// Under `for` a gap also puts the stretches near it in doubt, which only a pair can tell.
func (g *guest) noteGap(d *Detector, prev, e track.At) bool {
	if !prev.OK() || prev.Has(oddAtFirst) || e.Has(oddAtFirst) || e.Label() <= prev.Label() ||
		g.loose || g.pending || g.rule.duration.set || len(g.Gaps) == mostGaps || !d.sumsUpDoubts(g.rule.join) {
		return false
	}
	g.Gaps, g.unsure = append(g.Gaps, event.Range{Lo: prev.Label(), Hi: e.Label()}), max(g.unsure, e.Label()+g.rule.reach())
	return true
}

// gapsAfter drops those that end by a label.
func gapsAfter(gaps []event.Range, label int64) []event.Range {
	for i := range gaps {
		if gaps[i].Hi > label {
			return gaps[i:]
		}
	}
	return nil
}

// emitGaps publishes the member's own spans for what a round adds to the gaps of one stint.
func (d *Detector) emitGaps(r *rule, m verdict.StintView) {
	for _, gap := range m.Gaps {
		end := min(gap.Hi, m.End)
		if from, to := max(gap.Lo, m.Since, m.From), min(end, m.To); from < to {
			d.emitOwnSpan(r, m.Name, &verdict.Verdict{
				Reason: verdict.Gap, From: from, To: to, Ended: to == end, Message: "its state was unknown, which holds for each of its pairs",
			})
		}
	}
}
