package core

import "time"

// Spent is all the work that the judge has counted.
func (j *Judge) Spent() (work time.Duration) {
	for _, w := range j.workers {
		work += time.Duration(w.Spent())
	}
	return work
}
