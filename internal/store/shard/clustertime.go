package shard

import (
	"github.com/skewmon/skewmon/internal/base/varint"
)

// ClusterTime returns the cluster's time at the newest tick that gave it, or 0.
func (m *Machine) ClusterTime() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.clusterTime
}

// KnowsRestore reports whether ticks have told it that a cluster was made from a backup, and when.
func (m *Machine) KnowsRestore(cluster uint64) (knows bool) {
	m.lookAtCore(func(j *coreJudge) { knows = j.restored.knows(cluster) })
	return knows
}

// emptyCalendar is one in which no date has moved.
const emptyCalendar = "\x00\x00\x00"

// readCalendar reads what the third release stored after the rules: the latest date of a change that
// had come, and how far the dates had moved when its time was set back.
func (r *Rules) readCalendar(from *varint.Reader) {
	_, _ = from.Int(), from.Uint()
	for range from.Count() {
		reached, to, version, ordinal := from.Int(), from.Int(), from.Uint(), from.Uint()
		move := func(v uint64, since *int64) {
			if followed := ordinal != ^uint64(0); followed && v <= version && *since <= reached {
				*since = min(*since, to)
			}
		}
		move(r.Version, &r.Since)
		for i := range r.Earlier {
			move(r.Earlier[i].Version, &r.Earlier[i].Since)
		}
	}
}
