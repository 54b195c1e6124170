package core

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/kernel"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Busy reports whether some rule has so many violations now that it is judged once a flush, when all its members' frames have come.
func (j *Judge) Busy() bool {
	return slices.ContainsFunc(j.rules, func(r *rule) bool { return r.storm.all.raged.Has(j.newest) })
}

// Withheld returns the time up to the newest event that some rule leaves for a later round. It is mostly empty.
func (j *Judge) Withheld() event.Range {
	withheld := event.Range{Lo: j.newest, Hi: j.newest}
	for _, r := range j.rules {
		if k, has := r.kernel.(kernel.Leveled); has {
			withheld.Lo = min(withheld.Lo, k.Level())
		}
	}
	return withheld
}
