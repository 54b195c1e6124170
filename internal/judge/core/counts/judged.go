package counts

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Judged implements kernel.Kernel. It gives one predicate for each time in which the members stayed the same.
func (r *rule) Judged(m int32, during event.Range, visit func(processes []string, part event.Range)) bool {
	var members []int32
	changes := []int64{during.Lo, during.Hi}
	for other := range r.Everyone {
		if !r.belongs(other, during.Lo, during.Hi-1) {
			continue
		}
		members = append(members, other)
		for stay := range r.stays(other) {
			changes = append(changes, min(max(stay.Lo, during.Lo), during.Hi), min(max(stay.Hi, during.Lo), during.Hi))
		}
	}
	if len(members) > r.Env.LargeGroup {
		return false
	}
	slices.SortFunc(members, r.compare)
	slices.Sort(changes)
	changes = slices.Compact(changes)
	for i, at := range changes[:len(changes)-1] {
		var names []string
		for _, other := range members {
			if r.belongs(other, at, at) {
				names = append(names, r.Members[other].Track.Name)
			}
		}
		if r.belongs(m, at, at) {
			visit(names, event.Range{Lo: at, Hi: changes[i+1]})
		}
	}
	return true
}
