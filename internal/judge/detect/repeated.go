package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// doubtRepeated deals with clocks that were all a little ahead, so that their predicates call the future
// clear. Once they go back, what happens in that time cannot be judged. It is published again, under RULE/via/T.
func (d *Detector) doubtRepeated(o *track.Offer) {
	if o.Quiet || o.Frame.Measured.N > 0 {
		return
	}
	t := o.Track
	labels, before := t.Repeated(o.Pos)
	if !before.OK() {
		return
	}
	// The labels of a partner that runs on put that time in the window of the step.
	alike := func(other *track.Track) bool { return other != t && !absent(other) && other.WentBack(labels) }
	d.loosenProcess(t)
	var times []judgedTime
	for _, p := range d.running(t) {
		if !p.belated() && slices.ContainsFunc(p.body.tracks(), alike) {
			times = append(times, p.rule.judged(p.name.Processes, p.since, p.until))
		}
	}
	d.doubtAgain("", t, times, verdict.Verdict{Reason: verdict.Skew, From: labels.Lo, To: labels.Hi})
}
