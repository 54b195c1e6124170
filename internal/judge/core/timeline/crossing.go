package timeline

import (
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Messages or bounds may order two changes against their labels. The spells that seem to be in force between those then
// never coexisted, so no witness covers that time. If one violation comes just before and another just after, it is not clear.

// cross notes a refuted candidate, if its spells are in force together and carry a violation on.
func (l *Line[W]) cross(t *Turn, c Court[W], f *Finding[W]) {
	if t.Terms.Stretches || t.Late || f.From > max(l.until[violated], l.crossing.Hi) {
		return
	}
	end := int64(column.Dusk)
	t.Out.parts = c.Parts(&f.Witness, t.Out.parts[:0])
	for _, part := range t.Out.parts {
		// No later step looks at an open spell again, so it is taken to go on.
		if own, closed := t.Judge.Reader.End(part.Track, part.Last); closed {
			end = min(end, own)
		}
	}
	switch {
	case end <= f.From, end == column.Dusk:
	case l.crossing.Width() > 0 && f.From <= l.crossing.Hi:
		l.crossing.Hi = max(l.crossing.Hi, end)
	default:
		l.crossing = event.Range{Lo: f.From, Hi: end}
	}
}

// showCrossing publishes the crossing up to a violation that follows it, unless that time is folded or in doubt already.
func (l *Line[W]) showCrossing(t *Turn, to int64) {
	from := max(l.crossing.Lo, l.cursor)
	if from < to && to <= l.crossing.Hi && l.fold == nil && l.doubted() <= from {
		l.cover(t, doubted, verdict.Crossed, from, to)
	}
}

// holdCrossing returns how far spans may be published, once all findings before a label are in.
func (l *Line[W]) holdCrossing(t *Turn, reached int64) int64 {
	if reached > l.crossing.Hi || reached >= t.Limit {
		l.crossing = event.Range{}
	}
	if l.crossing.Width() > 0 {
		return min(reached, l.crossing.Lo)
	}
	return reached
}
