package detect

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// marginsOf takes the worst cases of intervals that share their primary reference, against their estimated overlap.
func marginsOf(cites []cite, overlap int64) verdict.Margins {
	start, end := event.Range{Lo: -event.MaxTime, Hi: -event.MaxTime}, event.Range{Lo: event.MaxTime, Hi: event.MaxTime}
	earliest, whole := int64(math.MaxInt64), false
	for i := range cites {
		c := &cites[i]
		if !c.start.Clock().Sure() || !c.end.Clock().Sure() {
			return verdict.Margins{}
		}
		opening, _ := c.start.Clock().Primary()
		closing, _ := c.end.Clock().Primary()
		from, to := c.start.Point().Time, c.end.Point().Time
		start.Lo, start.Hi, end.Lo = max(start.Lo, from-opening.Hi), max(start.Hi, from-opening.Lo), min(end.Lo, to-closing.Hi)
		if likeliest, _ := c.end.Estimate(); likeliest.OnRef < earliest {
			earliest, whole = likeliest.OnRef, c.closed && !c.cut
		}
		if c.closed && !c.cut {
			end.Hi = min(end.Hi, to-closing.Lo)
		}
	}
	return verdict.Margins{Below: verdict.Margin(overlap - (end.Lo - start.Hi)), Above: verdict.Margin(end.Hi - start.Lo - overlap), Whole: whole}
}
