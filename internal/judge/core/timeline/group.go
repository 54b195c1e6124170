package timeline

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/trial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Group is the Court of a rule over all, in whose stretches members that no witness cites have a part.
type Group[W any] interface {
	// Confines returns events after which a plain `all` rule can have begun to hold by a witness, and events by which
	// it had ceased to. It reads only what is saved before a label.
	Confines(w *W, reached int64) (starts, ends []column.Point)
	// ReachIn returns the reach by the clocks that its members had in some recent time, which may be less than a window's.
	ReachIn(from, to int64) int64
	// StoodIn tests whether a count may have held until the first rise from a label on, though some spells that end by a later label may have ended sooner.
	StoodIn(label, ended int64) trial.Result
	// CutOff reports whether a count would hold at a label near the end of a trace, if the streams that have stopped went on as they were.
	CutOff(label int64) bool
	// Unsettled reports whether the predicate's own line has left a label near a change of members in doubt, or has yet to publish it.
	Unsettled(label int64) bool
}

// confined reports whether the members that fail a plain `all` rule leave too little time around a tip.
// Near a joining or leaving its labels do not show that, since they have used up the clocks' uncertainty already.
func (k *tip[W]) confined(t *Turn, c Court[W], reached, need int64) bool {
	s, group := k.stretch, c.(Group[W])
	if length := k.end - s.from; length < clock.MostReach(t.Judge.Epsilon)/2 && length+group.ReachIn(s.from-s.reach, k.end+1) < need {
		return true
	}
	starts, ends := group.Confines(&k.witness, reached)
	if t.Out.parts = c.Parts(&k.witness, t.Out.parts[:0]); len(t.Out.parts) == 1 && k.chain.from == s.from && len(s.starts) == 1 && len(s.starts[0].points) == 1 {
		// One member has begun it alone, perhaps by joining. Any other that did so sooner has a witness too.
		starts = append(starts, s.starts[0].points[0])
	}
	return !(&start{points: starts}).mayPrecede(t, ends, need)
}

// standIn tests whether other members may have kept a count up between a tip and a witness that surely began after it.
// Where the labels show a lapse, that has been asked already. A message may show one against their order.
func (k *tip[W]) standIn(c Court[W], f *Finding[W], intervals []*column.Interval) trial.Result {
	began := int64(column.Dawn)
	for _, x := range intervals {
		began = max(began, x.Open.Label())
	}
	if began <= k.from || k.end < began || f.From < k.end {
		return trial.Result{Kind: trial.Possible}
	}
	result := c.(Group[W]).StoodIn(began, f.From)
	k.broken = result.Kind == trial.Refuted
	return result
}

// A late stretch may last through a set of members in which it needs no late one. The predicate's own line has then
// had all the witnesses, but may have found them too short. So they give that set an extension.

// citeKnown gives a stretch one, unless it has a verdict for its present members.
func (g *lasting[W]) citeKnown(t *Turn, c Court[W], s *stretch, f *Finding[W], intervals []*column.Interval) {
	if s.freshTo > column.Dawn || t.Terms.Length == 0 || f.wait.Kind < trial.Possible || !c.(Group[W]).Unsettled(f.From) {
		return
	}
	v := t.Out.add(nil, verdict.Violated, f.From, 0)
	describe(t, c, v, f, intervals)
	v.Message, s.freshTo = verdict.AlsoHeld, f.From+1
	g.pending = append(g.pending, entry[W]{from: f.From, layer: violated, stretch: s, verdict: t.Out.takeBack()})
}

// dropExtension takes back that of a stretch's present members, which have a verdict of their own after all.
func (g *lasting[W]) dropExtension(s *stretch) {
	if i := g.newest(s); i >= 0 && g.pending[i].to == 0 && g.pending[i].verdict.Extends() {
		g.pending = slices.Delete(g.pending, i, i+1)
	}
}

// needless reports whether an entry is an extension of a stretch that no late member had a part in, or of time that has its verdict by now.
func (e *entry[W]) needless(c Court[W]) bool {
	return e.verdict.Extends() && (e.stretch.dated == column.Dusk || !c.(Group[W]).Unsettled(e.from))
}
