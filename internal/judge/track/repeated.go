package track

import (
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Repeated returns the labels that a process passes a second time from a position on, because its clock was
// ahead of the cluster's time and has gone back. The events of that time all get the last of those labels.
// before is its last event until then.
func (t *Track) Repeated(pos uint64) (labels event.Range, before At) {
	behind := func(e At) int64 { return e.Label() - (e.Point().Time - e.Clock().Shift) }
	for e := t.At(pos); e.OK() && e.Chunk.plain > e.Index; e = t.At(e.Pos() + 1) {
		epsilon, before := e.Epsilon(), e.Prev()
		if !before.OK() || before.Has(Bad) || behind(e) <= epsilon {
			continue
		}
		if ahead := before.Clock().ShownAhead() - before.Clock().Shift; ahead > epsilon {
			return event.Range{Lo: e.Label() - min(behind(e), skew.RewindStep), Hi: e.Label()}, before
		}
	}
	return labels, At{}
}

// WentBack reports whether the process's clock also went back in or just after some labels that another has Repeated.
func (t *Track) WentBack(labels event.Range) bool {
	last := t.At(t.LastBy(labels.Hi + labels.Width()))
	return last.OK() && last.stepsFrom(t.LastBy(labels.Lo)) < -last.Epsilon()
}
