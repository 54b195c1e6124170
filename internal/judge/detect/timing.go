package detect

import (
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// timingOf takes the worst cases of some intervals, of which cites[ender] likeliest ends first.
func timingOf(cites []cite, ender int) verdict.Timing {
	start, end := event.Range{Lo: -event.MaxTime, Hi: -event.MaxTime}, event.Range{Lo: event.MaxTime, Hi: event.MaxTime}
	for i := range cites {
		c := &cites[i]
		opening, _ := c.start.Happened()
		closing, _ := c.end.Happened()
		start.Lo, start.Hi, end.Lo = max(start.Lo, opening.Lo), max(start.Hi, opening.Hi), min(end.Lo, closing.Lo)
		if c.closed && !c.cut {
			end.Hi = min(end.Hi, closing.Hi)
		}
	}
	return verdict.Timing{Start: start, End: end, Known: true, Whole: cites[ender].closed && !cites[ender].cut}
}
