package bytime

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// keptSlews is how many are remembered apart. Beyond that the nearest are joined.
const keptSlews = 16

// Slews lists, in order, times that include all those in which a measured process was dated by a time that ran slow.
type Slews []event.Range

// With adds one. It may change the list in place.
func (s Slews) With(r event.Range) Slews {
	from := 0
	for from < len(s) && s[from].Hi < r.Lo {
		from++
	}
	to := from
	for ; to < len(s) && s[to].Lo <= r.Hi; to++ {
		r = event.Range{Lo: min(r.Lo, s[to].Lo), Hi: max(r.Hi, s[to].Hi)}
	}
	if s = slices.Replace(s, from, to, r); len(s) <= keptSlews {
		return s
	}
	nearest := 0
	for i := range keptSlews {
		if s[i+1].Lo-s[i].Hi < s[nearest+1].Lo-s[nearest].Hi {
			nearest = i
		}
	}
	return s.With(event.Range{Lo: s[nearest].Hi, Hi: s[nearest+1].Lo})
}
