package core

import "slices"

// Busy reports whether some rule has so many violations now that it is judged once a flush, when all its members' frames have come.
func (j *Judge) Busy() bool {
	return slices.ContainsFunc(j.rules, func(r *rule) bool { return r.storm.all.raged.Has(j.newest) })
}
