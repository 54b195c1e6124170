package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// judgeAll judges any number of intervals, each of which was extended against only one start.
// One that was cut short by lookAhead goes on first, until it is known to follow every start.
// beside returns the event that interval i was extended beside.
func (h *worker) judgeAll(r *rule, cites []cite, beside func(i int) track.At) finding {
	var all starts
	if len(cites) > crowd {
		all = sumStarts(cites)
	}
	live := anyLive(cites)
	for i := range cites {
		c := &cites[i]
		if live && !c.start.Clock().Live() {
			// It was extended as if it were part of a history.
			c.amongLive, c.tested = true, track.At{}
			if c.follows == byDeclaration {
				c.follows = unproven
			}
		}
		for j := 0; j < len(cites) && c.cut && (len(cites) <= crowd || all.passedBy(c, r.epsilon) == unproven); j++ {
			if h.work++; i == j {
				continue
			}
			if _, how := r.byClocks(c, cites[j].start); how != unproven {
				continue
			}
			further := *c
			if further.extend(h, r.epsilon, cites[j].start, beside(i)); further.end.Pos() <= c.end.Pos() && further.cut {
				// The clocks part there, and no limit stopped it.
				break
			}
			*c = further
		}
	}
	return h.judge(r, cites)
}

func anyLive(cites []cite) bool {
	return slices.ContainsFunc(cites, func(c cite) bool { return c.start.Clock().Live() })
}
