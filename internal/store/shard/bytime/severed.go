package bytime

import "github.com/skewmon/skewmon/internal/model/past"

// Severed returns the time of which it cannot give the whole past of the pairs that have moved to a child. Their violations
// that stood at the split end at the child's first verdicts.
func (x *Index) Severed(moved func(rule string, processes []string) bool) (severed past.Period) {
	for _, p := range x.predicates {
		if p.open.ordinal != 0 && moved(parseKey(p.key)) {
			severed = severed.Join(past.Between(min(p.open.From, p.open.extent().From), past.Latest))
		}
	}
	return severed
}
